# What a callback did to the data set at an epoch's start came late

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test of the connectors, by a model.

**How it showed.** A curriculum's samples were loaded at the stage before.

**Cause.** The first share was loaded before the program's callbacks ran.

**Fix.** It is loaded when the loop asks for it.

**Cost.** None.

**Test.**
`tests/torch/integrations/test_loaders.py::test_samples_are_read_under_the_groups_epoch_and_after_the_epochs_callbacks`
