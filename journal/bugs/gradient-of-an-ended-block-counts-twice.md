# A gradient that an exception left behind counted in the next run

Subject: Training. Rank 2. Fixed.

**Found by.** An independent test of the fixes to the sampler, by a model.

**How it showed.** An exception came between `backward` and `commit`, and the process founded the run again. That batch was dealt again, and counted twice. 028297a does the same.

**Cause.** Only `commit` cleared gradients, and the manual tells the loop not to.

**Fix.** Every `found`, `join` or `standby` after an adapter's first clears them, on each rank. Clearing them as the block ends lost, since a handler may want to look at them.

**Cost.** None.

**Test.** `tests/torch/schemes/test_streaming_sampler.py::test_a_gradient_that_was_never_committed_is_not_taken_into_the_next_run`
