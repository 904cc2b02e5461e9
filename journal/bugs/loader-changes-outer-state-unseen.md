# A loader's `__iter__` that changes its collator from outside goes unseen

Subject: Connectors. Rank 2. Fixed.

**Found by.** The fix for a loader that sets its collator, by a model.

**How it showed.** An `__iter__` that reaches its collator through a closure, a global or a nested object is accepted. Its change is
then made in each trial, and not once in an epoch. 028297a never made it.

**Cause.** The trial sees only the batches and [the loader's own attributes](loader-sets-its-collator-unseen.md).

**Fix.** The trial before the run looks at the real loader too. It refuses one whose collator has other plain attributes afterwards,
or whose first batches load differently afterwards. The second sees a change to the data set as well. It counts only if the batches were
the same twice before the trial and nine times after it, since a collator may keep a random generator of its own.

**Options that lost.** To refuse every `__iter__` [refused loaders that work](passing-loader-is-refused.md). To compare all that a collator
can reach would refuse one that shares a logger or a timer with its loader. A trial in a forked process is not safe with threads or a GPU.

**Cost.** Such a loader's first 8 batches are loaded three times before the run, and not once. A trial is still no proof. It misses a
change outside the collator's own attributes that does not show in those batches, that the last epoch takes back, or that a collator's own
generator hides. Whatever else an `__iter__` does outside its loader is done in each trial.

**Test.** `tests/torch/integrations/test_loaders.py::test_a_loader_that_changes_its_collator_from_outside_is_refused`,
`test_a_loader_that_changes_its_batches_through_a_closure_is_refused` and
`test_a_collator_with_a_generator_of_its_own_is_not_blamed_on_the_loader`
