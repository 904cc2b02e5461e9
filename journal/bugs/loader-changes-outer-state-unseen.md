# A loader's `__iter__` that changes its collator from outside goes unseen

Subject: Connectors. Rank 2. Open.

**Found by.** The fix for a loader that sets its collator, by a model.

**How it showed.** An `__iter__` that reaches its collator through a closure, a global or a nested object is accepted. Its change is
then made in each trial, and not once in an epoch. 028297a never made it.

**Cause.** The trial sees only the batches and [the loader's own attributes](loader-sets-its-collator-unseen.md).

**Tried.** To refuse every `__iter__` [refused loaders that work](passing-loader-is-refused.md). To collate the same samples again after
the trial would refuse collators that keep a random generator of their own, and was not built.

**Test.** `tests/torch/test_integrations_alone.py::test_a_loader_that_changes_its_collator_from_outside_is_refused`
