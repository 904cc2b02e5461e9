# A woken writer tore a checkpoint of its own step, and deleted the whole copy

Subject: Connectors. Rank 1. Fixed.

**Found by.** An independent test of the fixes, by a model. It came with b448a87.

**How it showed.** Two workers saved the last step, and the first was paused with `optimizer.pt` or a hook's file open. Both ended with no warning, and the resume raised on a corrupt file. A founder's and a joiner's `optimizer.pt` differed by 128 bytes.

**Cause.** Two saves of one step were taken to have equal bytes.

**Fix.** A writer that has written and was disturbed [leaves its mark](../tools-checkpoints.md#when-the-programs-own-code-is-given-the-folder), and so the copy.

**Cost.** The folder keeps its copy, and [other programs may read the torn file](in-place-save-shows-a-mix.md).

**Test.** `tests/torch/integrations/test_writers.py::test_a_woken_writer_spoils_nothing_whatever_the_step_or_run`
