# A trainer that left soon after a declared edit took the run with it

Subject: States. Rank 1. Fixed.

**Found by** an independent test, by a model.

**How it showed.** The only trainer left two steps after an edit. All three holders had begun to pull, and could then neither serve nor save. Nobody wrote a rescue file, so all work since the last checkpoint was lost.

**Cause.** A copy that lacked the edit was outvoted like a damaged one, which is not offered again when its repair fails. The trainer counted those holders as copies.

**Fix.** Such a copy is kept like one that has fallen behind. The last trainer waits for a pull, or else writes a rescue file. See [the design](../edits-in-the-log.md).

**Tests.** `tests/worker/test_editing.py::test_a_standby_keeps_its_copy_when_the_editor_goes_first`, `tests/torch/test_lasting_edits.py::test_the_last_trainer_leaves_once_a_standby_has_its_edit`
