# `recover` passes over a survivor between two runs that holds the same step

Subject: Operators. Rank 2. Fixed.

**Found by.** An independent test of the repairs to `recover`, by a model.

**How it showed.** A first recovery's origin died just after one survivor had followed it. A second `recover` called
that survivor missing, and started from another's flipped copy of the same step, 3 times of 3. 028297a does the same.

**Cause.** A survivor that is in no run is waited for only if its step is newer than the rest, and its root is otherwise
dropped.

**Fix.** It is also waited for if it holds the newest step, and that step's copies are not all the same. Waiting for
every such copy lost: an old one whose trainer hangs then [blocked every recovery](hung-leftover-blocks-recover.md).

**Cost.** Such a `recover` waits up to a minute, and then asks for `--from`. With seven real workers, the old code
started from the flipped copy, and the new code named both copies and changed nothing.

**Test.** `tests/cli/test_recover.py::test_a_copy_between_two_runs_that_differs_at_the_newest_step_is_not_passed_over`
