# Holders went on without the last trainer's declared edit

Subject: States. Rank 1. Fixed.

**Found by** two independent tests, by models.

**How it showed.** The only streaming trainer changed its frozen weights in `editing`, took one step or none, saved, and left. Its replacement got the old weights from the holders, whose next save replaced the checkpoint that had the edit. Nothing warned.

**Cause.** The log heard of an edit only two updates later, and only from the editor.

**Fix.** The update that follows an edit says so, and the block ends with that update. The last trainer leaves once a standby has the edit. See [the design](../edits-in-the-log.md).

**Tests.** `tests/torch/test_lasting_edits.py::test_the_last_trainer_leaves_once_a_standby_has_its_edit` and `test_a_standby_applies_no_update_that_follows_an_edit_which_it_lacks`
