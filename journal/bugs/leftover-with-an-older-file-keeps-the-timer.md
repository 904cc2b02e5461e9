# One stall gave the timer to a former run's leftover, if that run had an older file

Subject: Operators. Rank 2. Fixed.

**Found by** an independent test of the fixes, by a model, 2 times of 2. It came with a92b7c5.

**How it showed.** A run of three was restored from `FILE`, and one worker of the former run trained on. One pull came while the three were
paused, and the leftover took the name. Every later pull saved the leftover, with status 0, and the real run's newest file stayed at step 143.

**Cause.** To mend [another bug](stray-that-never-had-the-file-wins.md), the order of the runs' first files stood for whether a run had
had the name. After a restore, the former run's file is always the first.

**Fix.** That change is undone, and the finder's program passes.

**Cost.** The other bug is open again. It needs a real run of one member and a stray of two, and its pulls have status 4 until the stray has passed `FILE`.

`pull` has since stopped ranking runs, and [saves each](../every-run-is-saved.md).

**Test.** `tests/checkpoint/test_runs.py::test_a_pull_that_finds_only_a_stray_does_not_hand_it_the_file`
