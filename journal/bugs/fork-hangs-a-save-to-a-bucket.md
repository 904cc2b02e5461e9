# A fork on another thread hung a save to a bucket

Subject: Operators. Rank 3. Fixed.

**Found by.** An independent test, by a model.

**How it showed.** The save made no request until a data loader's processes had ended.

**Cause.** The fork inherited the pipe on whose end `Popen` waits. The sidecar's start had the same race.

**Fix.** Both hold `forks.gate` while they start their process.

**Test.** `tests/checkpoint/test_pruning.py::test_no_other_thread_can_fork_while_the_buckets_process_is_started`
