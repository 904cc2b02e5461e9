# A batch that was only kept from the last worker stayed out of every later epoch

Subject: Training. Rank 2. Fixed.

**Found by.** An independent test of the fixes to the sampler, by a model.

**How it showed.** One of two workers raised `OSError` from its own logging, and was replaced only in the next epoch. Its batch was
left out of every epoch from then on. 028297a trained on it.

**Cause.** [Sparing the last worker](fatal-sample-outlasts-checkpoints.md) used the ban that is meant for proven killers.

**First fix.** Later epochs dealt such samples again, on trial, while two workers were present. The epochs that had gone without them never got them back.
Keeping the batch open lost then, because `epoch` and `done` would have waited for it, perhaps for ever.

**Fix.** The samples are [owed](../owed-batches.md) for every epoch, and `epoch` and `done` do not wait for them.

**Test.** `tests/data/test_quarantine.py::test_a_batch_that_was_only_kept_from_the_last_worker_returns_with_company` and
`test_such_a_batch_never_costs_the_last_worker_and_three_in_all`
