# A former run's late saves were never deleted

Subject: Operators. Rank 4. Fixed.

**Found by.** An independent test, by a model.

**How it showed.** Holders were stopped at different steps, and two saves landed beside the third. After a restore, both stayed for good.

**Cause.** Only a later save of the same run retired them.

**Fix.** Once a related run has the name, whatever a former run's own whole and undoubted checkpoint supersedes joins the earlier ones. So its last file stays, and its last confirmed one.

**Test.** `tests/checkpoint/test_late_saves.py::test_a_former_run_keeps_only_its_last_file_and_its_last_confirmed_one`
