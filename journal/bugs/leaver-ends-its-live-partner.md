# When one of a pair raises, the other can be told that every member has left

Subject: Group. Rank 2. Fixed.

**Found by** the test suite.

**How it showed.** Once, on a busy machine, one worker raised on a batch and left. Its partner's `commit` then raised `WorkerClosed`, where it should have trained on alone. Both wrote rescue files.

**Cause.** The partner's trainer was held up for some seconds, and was dropped: the log has "the only member left" before the error, and
221 steps where an epoch has 8. A dropped trainer asks to come back only when it wakes. The last member left before that, which ended the
run. It is no regression: 22d16f27 has the same rule. 150 runs under load did not repeat it, and a forced delay gives the same error every time.

**Fix.** The sidecar of a former member that holds a verified state offers to inherit the run. The record that removes the last member admits
it. That record waits up to 0.6 s for the offer of a dropped worker that is heard.

**What lost.** Keeping the worker alive until `recover`, like a standby, needs an operator for an ordinary delay. Never dropping the second
of a pair does nothing when several leave together.

**Cost.** If that trainer never wakes, the run shows as [stranded](hung-heir-counts-as-a-copy.md) and not as ended, until it is stopped. The simulator's judge now lets the
first founder be admitted by such a record. It knew as verified only those that had once asked for admission.

**Tests.** `tests/lab/simulator/test_last_leaver.py` and `tests/worker/test_last_leaver.py`.
