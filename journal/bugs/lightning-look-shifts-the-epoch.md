# A Lightning hook's look at the training loader shifted `current_epoch`, or ended the run

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test of the fixes, by a model.

**How it showed.** Checkpoints were named one epoch too high, and a look after a batch was refused.

**Cause.** Whoever iterated over the loader began the group's epoch.

**Fix.** Only a caller in Lightning's own package gets the group's batches, and any other the program's loader. Counting
restarts with no step between was tried first, and had these faults.

**Cost.** It goes by the caller's module.

**Test.**
`tests/torch/integrations/test_loaders.py::test_a_hook_may_look_at_the_loaders_first_batch`
