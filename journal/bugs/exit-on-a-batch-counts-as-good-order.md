# An exit on a fatal batch passed for good order, so the batch ended every worker

Subject: Training. Rank 1. Fixed.

**Found by** an independent test of a new fix, by a model. [Farewells](../farewells.md) had brought
it in. Five workers whose loop calls `sys.exit(1)` on a NaN all ended, and so did five that caught
the exception.

**Cause.** Good order was judged by the exception in flight, and there is none, or only a
`SystemExit`.

**Fix.** Only the adapter says it, and only between two batches of `worker.batches`. Every other
going is silent, and is weighed by the odds. Looking at the exit status lost, since a `break` or a
`return` has none.

**Cost.** After a leave with a batch in hand, or without `worker.batches`, that worker's batches
wait eight steps, as after a death.

**Test.**
`tests/torch/data/test_bad_data.py::test_only_a_worker_with_no_batch_in_hand_leaves_in_good_order`
