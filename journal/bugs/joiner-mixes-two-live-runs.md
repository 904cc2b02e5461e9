# A joiner whose neighbors led to two training runs stalled for 20 to 30 s

Subject: States. Rank 3. Fixed.

Found by an independent test of the operator's tools, by a model. A lone worker that had been given up woke, and trained on beside the run that replaced it.

**Cause.** A pull fixed its run only once it began to write. Until then it chose its step, and counted its votes, over both.

**Fix.** As soon as two runs that train have answered, it keeps the one with more jurors, or else the later step. Keeping the first to answer would
prefer whichever is nearest. A run that answers only after the pull has begun to write [is weighed too](joiner-ignores-a-late-run.md).

Test: `tests/transfer/test_roster.py::test_of_two_runs_that_train_only_that_with_more_proven_members_is_heard`.
