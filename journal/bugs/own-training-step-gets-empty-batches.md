# A subclass's own `training_step` got empty batches

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test, by a model.

**How it showed.** Both workers died of a `KeyError` at an epoch's end. One that did its own backward pass logged a loss of 0.

**Cause.** The padding was filtered, and the loss summed, in a method below the subclass.

**Fix.** `train` wraps the outermost `training_step` and `get_batch_samples`.

**Cost.** None.

**Test.** `tests/torch/integrations/test_own_code.py::test_a_subclass_above_the_trainer_gets_real_batches_and_its_loss_is_logged`
