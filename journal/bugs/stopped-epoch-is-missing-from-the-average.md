# A stopped epoch was missing from the saved average

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test, by a model.

**How it showed.** The checkpoint had 12.0, where Lightning alone saves 15.333.

**Cause.** That epoch was added only at the end of training, after `ModelCheckpoint` had run.

**Fix.** The worker leaves the group when the callback asks about that epoch, and Lightning's own hook makes the update.

**Cost.** None.

**Test.** `tests/torch/integrations/test_own_code.py::test_a_checkpoint_has_the_average_with_the_epoch_that_was_stopped`
