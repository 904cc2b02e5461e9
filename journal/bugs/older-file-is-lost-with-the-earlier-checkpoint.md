# A file with an old time, a link to a folder or an empty folder is lost when `Trainer` saves over an earlier checkpoint

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test of the connectors, by a model. 028297a kept them. 15b6992 mended it for new files only.

**How it showed.** With no fault. A subclass's `_save_checkpoint` puts its source code into `checkpoint-8` with `shutil.copytree`, and then calls `super()`. The run is resumed from `checkpoint-4`, and so writes `checkpoint-8` again.
The code is gone, with nothing logged. So are a link to a folder and an empty folder that it has just made. The first save under a name keeps all three.

**Cause.** The draft displaces the earlier folder. `_keep_additions` in `trainer_saving.py` saves only files whose time is later than the earlier `trainer_state.json`'s, and `copytree` and `copy2` keep a file's old time.

**Tried.** Files are mended: the rule now goes by the time of the last change of status, which a copy does not take along (`tests/torch/integrations/test_folders.py::test_files_that_are_copied_in_before_a_save_over_an_earlier_checkpoint_stay`). Links to folders and empty folders are still lost, for lack of time.

**Fix.** The earlier folder now stays where it is, and the new files move into it. See [the design](../tools-checkpoints.md#whose-files-they-are).

**Test.** `tests/torch/integrations/test_folders.py::test_a_link_to_a_folder_that_is_made_before_a_save_over_an_earlier_one_stays`
