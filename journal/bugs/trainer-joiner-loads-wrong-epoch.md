# After a join or a resume, the data set was read under the wrong epoch

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test of the connectors, by a model.

**How it showed.** An earlier epoch's data was trained on again.

**Cause.** `Trainer` called `set_epoch` with its own count, after the first share had set the group's.

**Fix.** The first share is loaded after that call.

**Cost.** None.

**Test.**
`tests/torch/integrations/test_loaders.py::test_samples_are_read_under_the_groups_epoch_and_after_the_epochs_callbacks`
