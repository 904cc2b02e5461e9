# `Trainer`'s checkpoint takes over files of the one that it replaces, and a resume loads them

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test of the connectors, by a model. It came back with 15b6992. 028297a had it too, and so has the tool alone.

**How it showed.** With no fault, a full fine-tune's folder is copied file by file, the weights last. A LoRA run saves there, and is resumed. `Trainer` loads the former `model.safetensors` and not the adapter, with nothing logged.
With a kill, a run whose code writes `head.pt` after each save dies just before it does. The resume has the former run's `head.pt` with the new weights. Before 15b6992 it failed for lack of the file.

**Cause.** `_keep_additions` in `trainer_saving.py` keeps each file that is newer than the earlier `trainer_state.json`, whichever run wrote it.

**Fix.** A file is kept only if its status changed after this run was founded, and after the earlier `trainer_state.json`'s did.

**Cost.** It compares the file system's clock with the founder's. If that of the file system is ahead by more than the time between two runs, such a file is still kept. If it is behind by more than the run's age, a new file is lost.

**Test.** `tests/torch/integrations/test_folders.py::test_a_checkpoint_takes_over_no_weights_of_the_one_that_it_replaces`
