# A run in which no work counted looked healthy

Subject: Views. Rank 4. Fixed.

**Found by** an independent test, by a model. Only an absent lab's data was left, and nobody trained. `status` exited with 0, and `stalled` stayed 0. So it was when every gradient was NaN.

**Cause.** Any trainer that called `commit` counted as at work.

**Fix.** One that has no batch does not. Nor does one whose training was not finite, until it has steps to send again. The stall names which it is.

**Test.** `tests/outer/test_progress.py::test_a_run_in_which_nobody_has_a_batch_has_stalled`, and the next
