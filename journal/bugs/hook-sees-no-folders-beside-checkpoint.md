# A hook of Accelerate replaces a file that it appends to in a folder beside the checkpoint

Subject: Connectors. Rank 2. Open.

**Found by.** A model that read [the fix for files beside a checkpoint](files-beside-checkpoint-are-deleted.md). 028297a did not have it.

**How it showed.** A hook of `save_state` appended to `dirname(output_dir)/logs/saves`. After three saves the file had only the last entry. A hidden file goes the same way, and
the hook can read neither.

**Cause.** The hook's stand-in has only the plain, visible files of the real folder. What it writes elsewhere begins empty, and then replaces the real file.

**Tried.** Both were built and undone.

- A symbolic link for each folder mends the append. But a hook that deletes a folder and writes it again, which works now, then raises `OSError` in `shutil.rmtree`, on each
  worker that writes.
- Hard links for every file, as under `Trainer`, took 4.7 s a save for 0.003 s beside a data set of 50,000 files. The folder may be a home directory, and a draft that a kill has left
  would hold its private files.

A hook that opens the file by a path of its own is not affected.

**Test.** `tests/torch/test_integrations_alone.py::test_a_hook_appends_to_a_file_in_a_folder_beside_a_checkpoint` is expected to fail.
`test_a_hook_replaces_a_folder_beside_a_checkpoint` guards what the first attempt broke.
