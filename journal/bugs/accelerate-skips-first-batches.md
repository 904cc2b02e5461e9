# `skip_first_batches` ended in an empty `AssertionError`

Subject: Connectors. Rank 3. Fixed.

**Found by.** An earlier test of the connectors, by a model.

**How it showed.** That is Accelerate's own way to resume within an epoch.

**Cause.** It built a loader that the group knew nothing of.

**Fix.** The method gives the group's loader back, which goes on with what is left. A batch from any other loader
raises, and names the call.

**Cost.** None.

**Test.** `tests/torch/integrations/test_accelerate_alone.py::test_skip_first_batches_goes_on_with_the_samples_that_are_left`
