# A woken worker's save put a former, ruined run back in `FILE`

Subject: Operators. Rank 1. Fixed.

**Found by** an independent test of checkpoints, by a model.

**How it showed.** A worker was suspended while the operator went back to an earlier file. It was then cancelled, and
saved on its notice. Its ruined step 66 replaced the new run's step 27, and the timer could not replace it, 3 times of 3.

**Cause.** A save dated its run by when the last update was applied. The woken worker applied one that had waited in its
socket, and returned before it could [notice a stall](frozen-leftover-passes-for-newest.md).

**Fix.** A save is dated by when the worker gave its last gradient that was used, or else by when it entered the run. The
run was alive after that time, however long the worker then slept. The time of entry alone lost: a run would then never
take the name back from another that had once written there.

**Cost.** A standby's save goes beside a file that another run wrote after the standby had entered its own.

**Test.** `tests/worker/test_save.py::test_a_step_that_was_only_applied_does_not_date_its_run`
