# `recover` named a later step than the one that it started from

Subject: Operators. Rank 4. Fixed.

**Found by** a model, while it tested holders whose trainer was killed just after an edit.

**How it showed.** The run started from a holder's copy of step 35, and the command and the holder's log said 36.

**Cause.** Both gave the last step in the holder's log. A member that could not catch up has a longer log than its copy.

**Fix.** They give the step of the copy.

**Tests.** `tests/worker/test_editing.py::test_a_standby_keeps_its_copy_when_the_editor_goes_first[True]`
