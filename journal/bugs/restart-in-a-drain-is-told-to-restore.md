# A worker that restarted during a drain was advised to restore a checkpoint

Subject: Operators. Rank 3. Fixed.

**Found by** an independent test, by a model.

**How it showed.** The old run was alive and draining. The restarted worker logged that nobody who had saved the handover answered, and mentioned a restore. If the drain outlasted `founder_wait_s`, it ended with `NoRunFound` and the same advice.

**Cause.** The advice came from the worker's note alone, and ignored the answers of the note's own run.

**Fix.** While that run answers, the worker says that it is still being handed over, and that time does not count toward its wait. If that run has stopped, the worker points to its status.

**Cost.** None.

**Test.** `tests/start/test_rules.py::test_a_worker_that_restarts_during_a_drain_is_never_told_to_restore`
