# One unrelated exception in a pair gives up a sound batch

Subject: Training. Rank 2. Fixed.

**Found by.** An independent test of the fixes to the sampler, by a model.

**How it showed.** One of two workers raised `OSError` from its own logging, with a batch in hand, and nobody replaced
it within the epoch. That batch was left out, counted and logged. 028297a trained on it.

Since [an exception spares the last worker whoever else has died](two-raising-samples-end-the-last-worker.md), it goes for any group that shrinks to one. Three of four workers
ended on an exception from a signal handler, and the last gave up 96 to 144 of 9,600 samples. 028297a gave up none. That fix stays too, since it saves the last copy.

**Cause.** It is the price of [sparing the last worker](fatal-sample-outlasts-checkpoints.md). The group has the same
history whether the batch caused the exception or not. Trying it risks the only copy of the state, which is the worse
loss, so that fix stays.

**Fix.** No evidence can tell the two cases apart, so the batch is [owed and not skipped](../owed-batches.md). It is dealt when company comes, also after a restore.

**Tests.** `tests/data/test_quarantine.py::test_an_exception_of_one_of_a_pair_that_no_sample_caused_costs_no_sample` and
`test_exceptions_that_no_sample_caused_cost_the_last_of_four_workers_no_sample`
