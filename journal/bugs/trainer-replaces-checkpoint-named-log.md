# A log whose name began with `checkpoint-` was replaced by its last line

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test of the fixes, by a model. 028297a did not have it.

**How it showed.** A subclass's `_save` appended to `checkpoint-history.txt`, which held `4` for `earlier 2 4`.

**Cause.** The stand-in hid every such name, so the file began empty and replaced the real one.

**Fix.** The stand-in is gone, and the program's code [is given the real folder](../tools-checkpoints.md#when-the-programs-own-code-is-given-the-folder).

**Cost.** That entry has it.

**Test.** `tests/torch/integrations/test_in_place.py::test_a_log_that_is_named_like_a_checkpoint_is_appended_to`
