# A bucket that was moved during an upload did not restore

Subject: Operators. Rank 4. Fixed.

**Found by** an independent test, by a model.

**How it showed.** A save had begun when `data/` was copied, and ended before the manifests were. The new folder raised `BadCheckpoint`.

**Cause.** Only a checkpoint with no object at all was passed over.

**Fix.** So is one that still has a draft's empty object, if nothing of it came after its manifest.

**Cost.** None.

**Test.** `tests/checkpoint/test_pruning.py::test_a_folder_that_was_moved_beside_its_writer_restores_and_is_saved_on[write]`
