# A hook that deletes its own folder deletes the copy, and a kill then leaves no checkpoint

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test of the fixes, by a model. It came with b448a87.

**How it showed.** The hook of a save to one name calls `rmtree` and `makedirs` on its folder, and the worker is killed. The resume fails. The tool alone loses that checkpoint too.

**Cause.** The copy is inside the folder that the program deletes.

**Tried.** A stand-in folder kept it, and [lost users' files](../tools-checkpoints.md#when-the-programs-own-code-is-given-the-folder). A copy beside the folder was not built: a mount point has no such place, and it would stay behind when the folder is moved or deleted on purpose.

**Fix.** The marks and the spare copy now lie beside the folder. See [the design](../tools-checkpoints.md#whose-files-they-are). A mount point has [an entry of its own](hook-clears-a-mount-point.md).

**Test.** `tests/torch/integrations/test_writers.py::test_a_hook_that_deletes_its_own_folder_leaves_the_checkpoint_before`
