# A `save_model` that did not call its parent's left an unfinished folder with no mark

Subject: Connectors. Rank 3. Fixed.

**Found by.** An independent test of the fixes, by a model. It came with b448a87.

**How it showed.** The writer was killed between `trainer_state.json` and Swarmfill's files. `train(True)` refused that folder, and did not go back to the one before.

**Cause.** A new folder was marked only in Swarmfill's own `save_model`.

**Fix.** During a checkpoint, the mark follows whichever `save_model` the trainer has.

**Cost.** The mark may be written twice.

**Test.** `tests/torch/integrations/test_folders.py::test_a_killed_save_is_passed_over_although_save_model_is_replaced`
