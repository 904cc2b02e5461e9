# A last checkpoint that a `Trainer` subclass renames is written again

Subject: Connectors. Rank 3. Open.

**Found by.** An independent test of the fixes, by a model. 028297a did not have it.

**How it showed.** The subclass renamed `checkpoint-STEP` after `super()._save_checkpoint`. `on_save` was never called. At the last step the second worker wrote the checkpoint again, and its
rename raised `OSError`.

**Cause.** Both went by the stamp in a folder that had been moved.

**Fixed in part.** `on_save` goes by whether the draft got its name. Every worker that stops still offers to write, and finds no folder. That needs a mark which outlives the folder,
and none was built.

**Test.** In `tests/torch/test_integrations_together.py`, `test_a_last_checkpoint_that_a_subclass_renames_is_written_once` is expected to fail.
`test_a_checkpoint_that_a_subclass_renames_is_announced` shows the part that is fixed.
