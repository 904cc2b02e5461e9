# A provisional note blocked a restore after all had died in a drain

Subject: Operators. Rank 3. Fixed.

**Found by** an independent test, by a model.

**How it showed.** In their first version, `restore` and `found` waited for a founder that did not exist.

**Cause.** Such a note never gave way.

**Fix.** It does, unless somebody has the final note of that handover.

**Test.** `tests/cli/test_second_runs.py::test_a_restore_goes_ahead_if_all_have_died_in_the_drain`
