# A hook of Accelerate cannot delete a large or hidden folder beside the checkpoint

Subject: Connectors. Rank 3. Fixed.

**Found by.** A model, while it tested [the fix for appends](hook-sees-no-folders-beside-checkpoint.md). 028297a did not have it.

**How it showed.** `shutil.rmtree` on such a folder, reached from the one that the hook is given, raises `OSError`. The save fails, and nothing is deleted.

**Cause.** The stand-in has one symbolic link for it.

**At first.** To hide the folder destroys files that a hook appends to, and to show each file costs seconds at every save. That entry has the numbers.

**Fix.** The stand-in is gone, and the program's code [is given the real folder](../tools-checkpoints.md#when-the-programs-own-code-is-given-the-folder).

**Test.** `tests/torch/integrations/test_own_saves.py::test_a_hook_replaces_a_folder_beside_a_checkpoint`
