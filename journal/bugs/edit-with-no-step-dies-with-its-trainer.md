# An edit that no commit had followed died with its trainer, even if it was saved

Subject: States. Rank 2. Fixed.

**Found by** a model, while it put [edits into the log](../edits-in-the-log.md).

**How it showed.** Under `Replica` or in the core API, the last trainer edits, saves, and is killed before its next commit. A standby takes over without the edit, and its later saves replace that checkpoint. In the core API an orderly close did the same, as did several trainers that left together. So did a kill under plain DiLoCo, if the block came while the round was closing.

**Cause.** The log heard of an edit only with the next update, and there the block takes no step of its own.

**Fix.** A record with no update says that the step was edited, and the block returns once that is decided. Each copy that gives no gradient then pulls that same step, or else is set aside.

**Cost.** A block that changes the state takes one decision of the group.

**Tests.** `tests/worker/test_editing.py::test_a_standby_takes_over_with_edits_that_no_commit_has_followed` and `test_no_standby_goes_on_without_an_edit_of_two_trainers_that_both_leave`
