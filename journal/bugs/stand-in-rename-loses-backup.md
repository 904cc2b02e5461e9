# A `Trainer` subclass's backup became a link to the new file, and its deletions were undone

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test of the fixes, by a model.

**How it showed.** It renamed `head.pt` and wrote a new one. The earlier bytes were gone.

**Cause.** The stand-in for `output_dir` showed files as symbolic links, and did not notice one that had gone.

**Fix.** It shows hard links, and deletes the real file of one that has gone. That left both faults on a file system with no hard
links, in 25 of 25 random series of changes. There a symbolic link that has been renamed now becomes a copy, and one that has gone takes its file along.

**Cost.** With no hard links, a file that the subclass renames is copied.

**Later.** The stand-in is gone, and the program's code [is given the real folder](../tools-checkpoints.md#when-the-programs-own-code-is-given-the-folder). That replaces this fix and its cost.

**Test.**
`tests/torch/integrations/test_own_saves.py::test_a_subclass_keeps_a_copy_of_its_last_checkpoint_and_a_link` and
`test_the_folder_around_a_save_ends_as_it_would_alone`
