# When one of a pair raises, the other can be told that every member has left

Subject: Group. Rank 2. Open.

**Found by** the test suite.

**How it shows.** Once, on a busy machine, one worker raised on a batch and left. Its partner's `commit` then raised `WorkerClosed`, where it should have trained on alone. Both wrote rescue files.

**Cause.** It is untraced. The partner cannot have been a member in the last view, so it may have been dropped just before. Whether 22d16f27 does the same is not known.

**Left to try.** Repeat the test under load on both commits, with the group's log.

**Test.** `tests/torch/data/test_bad_data.py::test_an_exception_on_a_batch_is_logged_and_spares_the_last_worker` is an expected failure for that error only.
