# A Lightning resume skipped the last epoch

Subject: Connectors. Rank 1. Fixed.

**Found by.** An independent test of the connectors, by a model.

**How it showed.** From a checkpoint that was saved after validation, `fit` took no step and returned normally.

**Cause.** The sampler had moved to the next epoch, and Lightning then counted the saved one again.

**Fix.** The strategy clears Lightning's state of restarting and sets its counts to the group's. Allowing for each of
its restart stages lost: they differ by hook and by `max_steps`. `fit` also raises if it ends with steps left and nobody
asked.

**Cost.** `on_train_epoch_start` also runs for an epoch that is resumed in its middle.

**Test.** `tests/torch/integrations/test_lightning_alone.py::test_every_checkpoint_of_lightning_resumes_to_the_same_end`
