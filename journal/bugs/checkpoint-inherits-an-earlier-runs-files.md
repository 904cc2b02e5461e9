# `Trainer`'s checkpoint takes over files of the one that it replaces, and a resume loads them

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test of the connectors, by a model. It came back with 15b6992. 028297a had it too, and so has the tool alone.

**How it showed.** With no fault, a full fine-tune's folder is copied file by file, the weights last. A LoRA run saves there, and is resumed. `Trainer` loads the former `model.safetensors` and not the adapter, with nothing logged.
With a kill, a run whose code writes `head.pt` after each save dies just before it does. The resume has the former run's `head.pt` with the new weights. Before 15b6992 it failed for lack of the file.

**Cause.** A save kept each file that was newer than the earlier `trainer_state.json`, whichever run wrote it.

**Fix.** The first fix compared file times with the founder's clock. Now a save [removes or renames each file that the tool would load](../tools-checkpoints.md#whose-files-they-are), and reads no clock for that.

**Test.** `tests/torch/integrations/test_folders.py::test_a_checkpoint_takes_over_no_weights_of_the_one_that_it_replaces`
