# The tools' checkpoints did not carry the revocations

Subject: Connectors. Rank 2. Fixed.

**Found by.** A review of the kinds of checkpoint, by a model.

**How it showed.** A run that was resumed from one, with fresh credential folders, had an empty list.

**Cause.** Only the step and the sampler were saved.

**Fix.** The list is saved with them, and the founder takes it up as it does a restored checkpoint's.

**Cost.** None.

**Test.** `tests/torch/integrations/test_resumes.py::test_a_tools_checkpoint_carries_the_revocations`
