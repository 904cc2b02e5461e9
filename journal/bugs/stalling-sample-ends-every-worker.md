# A sample that stalled its trainer and then killed it ended every worker

Subject: Training. Rank 1. Fixed.

**Found by.** An independent test of the fixes to the sampler, by a model.

**How it showed.** Under either DiLoCo, a sample hung its trainer for 6 s before the process was killed, as when it swaps first. All three workers got it in turn.

**Cause.** The hung worker had lost its lease by the time it died. Plain `DiLoCo` told the sampler of a departure only if a lease ended with it. Under streaming the batch was in another's
lease by then, and only returned batches were blamed.

**Fix.** Every departure is settled, and counts against leased batches too.

**Cost.** None.

**Test.** `tests/data/test_quarantine.py::test_a_death_counts_although_its_batch_is_in_another_lease_by_then` and
`tests/torch/schemes/test_slow_batches.py::test_diloco_counts_the_death_of_a_worker_whose_lease_had_ended`
