# A dropped worker whose trainer hung blocked every `recover`

Subject: Operators. Rank 3. Fixed.

**Found by** an independent test of the fixes to the group, by a model. It held an old copy and no
view. `recover` waited a minute and failed, although a survivor had the newest step.

**Cause.** [The wait for a survivor between two runs](recover-denies-survivor-after-origin-dies.md)
applied to any copy, and this one would never find its run.

**Fix.** It waits only for a copy that is newer than all others, or that `--from` names.

**Test.** `tests/cli/test_recover.py::test_an_old_copy_that_is_in_no_run_holds_up_no_recovery`
