# A save after a declared edit did not replace a save of the same step

Subject: Operators. Rank 4. Fixed.

**Found by** an independent test, by a model.

**How it showed.** A worker saved, edited and saved again. The edited state went beside the checkpoint, with a warning, so a restore lacked the edit.

**Cause.** The ranking took two states of one step for a fault in the later one. The worker also counted the edited step as saved.

**Fix.** A file says how many edits its state has been through at its step, and more replace fewer.

**Tests.** `tests/worker/test_editing.py::test_a_save_after_an_edit_replaces_one_of_the_same_step`
