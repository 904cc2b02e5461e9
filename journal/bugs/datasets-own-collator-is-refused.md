# A passing loader was refused if its `collate_fn` was a method of its data set

Subject: Connectors. Rank 3. Fixed.

**Found by** an independent test of the fixes to the connectors, by a model. No release has it.

**Cause.** [The check that an `__iter__` leaves its collator alone](loader-sets-its-collator-unseen.md) watched every attribute that held the collator's owner. That was the data set, which the trial itself replaces.
A built-in function's owner is `None`, which many attributes hold.

**Fix.** Neither is watched. The first fix still watched a data set that is itself the `collate_fn`.

**Cost.** None. The trial's loader has no real data set to change.

**Test.** `tests/torch/integrations/test_loaders.py::test_a_passing_loader_may_collate_with_a_method_of_its_data_set`
