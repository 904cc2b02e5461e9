# A hook of Accelerate replaced a file that it appended to in a folder beside the checkpoint

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test of the fixes, by a model. 028297a did not have it.

**How it showed.** A hook of `save_state` appended to `dirname(output_dir)/logs/saves`. After each save the file had only the last entry. A hidden file went the same way.

**Cause.** [The hook's stand-in](files-beside-checkpoint-are-deleted.md) had only the plain, visible files. What it wrote elsewhere began empty, and then replaced the real file.

**Fix.** The folders there, other than checkpoints, share 2,000 entries evenly. One that fits is shown file by file, with its permissions. A larger one, or a hidden name, is one symbolic link.

**Options that lost.** Both were built. A symbolic link for every folder makes `shutil.rmtree` raise in a hook that deletes a folder and writes it again. Hard links for every file took
4.7 s a save for 0.003 s beside a data set of 50,000 files.

**Cost.** A hook [cannot delete a folder that is shown as a link](hook-cannot-delete-a-large-folder.md). A draft that a kill has left holds these links until a later save removes it.

**Later.** The stand-in is gone, and the program's code [is given the real folder](../tools-checkpoints.md#when-the-programs-own-code-is-given-the-folder). That replaces this fix and its cost.

**Test.** `tests/torch/integrations/test_own_saves.py::test_a_hook_appends_to_a_file_in_a_folder_beside_a_checkpoint`
