# With a sampler, `join` waited up to two syncs for its first batches

Subject: Training. Rank 3. Fixed.

**Found by** an independent test of a large streaming run, by a model.

**How it showed.** Of 21 joins of a tiny state, 9 took over 2 s.

**Cause.** One step of the group ranked the joiner, the next carried its first header and lent it batches, and `join` waited for both.

**Fix.** `join` returns without a lease under both DiLoCos, so the program's own start overlaps the wait. The first batch still waits. Under streaming the step that ranks a worker
now lends it batches too, which makes that wait one step shorter. Lending at the admission itself would change the replicated state between two steps, which only `apply` may do.

**Tests.** `tests/torch/schemes/test_streaming_sampler.py::test_a_join_returns_before_its_lease_and_the_first_batch_waits_for_it` and
`test_a_joiner_gets_its_lease_in_the_step_that_ranks_it`
