# One unrelated exception in a pair gives up a sound batch

Subject: Training. Rank 2. Open.

**Found by.** An independent test of the fixes to the sampler, by a model.

**How it showed.** One of two workers raised `OSError` from its own logging, with a batch in hand, and nobody replaced
it within the epoch. That batch was left out of every epoch, counted and logged. 028297a trained on it.

**Cause.** It is the price of [sparing the last worker](fatal-sample-outlasts-checkpoints.md). The group has the same
history whether the batch caused the exception or not. Trying it risks the only copy of the state, which is the worse
loss, so that fix stays.

**Tried.** Nothing yet. The ban could be lifted once the worker has company again. That changes the samples of batches
that are out on lease, so it needs the ban to be dated by position.

**Test.** `tests/known/test_blame.py::test_an_exception_of_one_of_a_pair_that_no_sample_caused_costs_no_sample`
