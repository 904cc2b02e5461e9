# A last checkpoint that a `Trainer` subclass renames is written again

Subject: Connectors. Rank 3. Fixed.

**Found by.** An independent test of the fixes, by a model. 028297a did not have it.

**How it showed.** The subclass renamed `checkpoint-STEP` after `super()._save_checkpoint`. `on_save` was never called. At the last step the second worker wrote the checkpoint again, and its
rename raised `OSError`.

**Cause.** Both went by the stamp in a folder that had been moved.

**Fix.** `on_save` goes by whether the checkpoint was finished. A writer that then finds its folder gone leaves the stamp in `.swarmfill-moved` beside it, and the other workers go by that.

**Cost.** One hidden folder, for such a program only.

**Test.** `tests/torch/integrations/test_together.py::test_a_last_checkpoint_that_a_subclass_renames_is_written_once` and
`test_a_checkpoint_that_a_subclass_renames_is_announced`
