# A restore by mistake displaced the real run's checkpoints

Subject: Operators. Rank 1. Fixed.

**Found by** an independent test, by a model.

**How it showed.** In the first version of recorded descent, a stray of three steps kept the checkpoint's name, and its file won the next restart.

**Cause.** Every restore by hand gave its run up, whatever that did afterwards.

**Fix.** A restore [looks first, and a run that has outlived it takes the name back](../descent.md#a-restore-by-mistake).

**Test.** `tests/checkpoint/test_descent.py::test_a_stray_restore_does_not_keep_the_file_from_the_real_run`
