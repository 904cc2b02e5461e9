# A resume ran an epoch's hooks once too often, or too seldom

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test, by a model.

**How it showed.** Over three epochs, `on_train_epoch_start` ran four times, or `on_train_epoch_end` twice.

**Cause.** The strategy cleared Lightning's stage of the restart.

**Fix.** The founder notes whether its checkpoint is from within an epoch, or from just before its last hooks. Every worker that begins at that step leaves out the first hooks, or runs the last ones.

**Cost.** As under Lightning alone, a checkpoint from the end of an epoch's last batch resumes without that epoch's last hooks.

**Test.** `tests/torch/integrations/test_own_code.py::test_a_resume_runs_each_epochs_hooks_once`
