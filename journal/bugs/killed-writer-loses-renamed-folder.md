# A kill during a save destroyed a folder that a hook had only renamed

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test of the fixes, by a model. 028297a did not have it.

**How it showed.** 519 and 458 of 900 files were gone after the takeover.

**Cause.** The stand-in deleted the real files before it brought their new names home, and the takeover removed the draft.

**Fix.** The stand-in is gone, and the program's code [is given the real folder](../tools-checkpoints.md#when-the-programs-own-code-is-given-the-folder).

**Cost.** That entry has it.

**Test.** `tests/torch/integrations/test_in_place.py::test_a_renamed_folder_is_where_a_kill_would_leave_it`
