# Where a folder cannot be synced, a handover ended the run and nobody saved

Subject: Operators. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** Every worker failed over its note for ever, and `train.py` crashed after deleting `found`.

**Cause.** Both had their own fsync, which did not allow for EINVAL.

**Fix.** They use `net/files.py`, and the command's check makes a trial write with it.

**Test.** `tests/start/test_notes.py::test_a_note_is_stored_under_a_strict_umask_where_no_folder_can_be_synced`
