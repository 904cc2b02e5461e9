# A loader whose `__iter__` only passes its batches on is refused

Subject: Connectors. Rank 3. Open.

**Found by.** An independent test of the fixes, by a model.

**How it showed.** A prefetching subclass of `DataLoader`, which 028297a trained rightly, gets `ConfigError` before the run.
So does a `GradientAccumulationScheduler` with one constant factor.

**Cause.** The group loads the batches itself, and cannot tell such an `__iter__` from [one that changes or leaves out
samples](sampler-of-own-is-replaced.md).

**Tried.** Nothing was built. To undo the refusal lost, since the other kind then trains on wrong data in silence. To compare
a first batch proves nothing of the later ones.

**Test.**
`tests/known/test_connectors.py::test_a_loader_that_only_passes_its_batches_on_trains`
