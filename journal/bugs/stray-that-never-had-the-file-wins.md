# A stray that never had the name ended a lone run's checkpoints

Subject: Operators. Rank 2. Fixed.

**Found by** an independent test of the fixes, by a model. It showed 2 times of 2. One pull came while the real run's only member was paused, and
rightly put a stray of two workers beside `FILE`. Every later pull saved the stray, and `FILE` stayed at its step.

**Cause.** [472fc8c](one-stall-hands-the-timer-to-a-stray.md) took the run of the last confirmed file for one that `FILE`'s run had
displaced, also if that file had never had the name.

**Fix.** A run counts as displaced only if its first file in the folder is no newer than the first of `FILE`'s run. The finder's
program then passed.

**Cost.** With `--keep 0` there are no first files, so by reading the two runs are then saved in turn.

**Test.** `tests/worker/test_checkpoint_retention.py::test_only_a_run_that_came_first_counts_as_displaced`
