# A loader whose `__iter__` only passes its batches on is refused

Subject: Connectors. Rank 3. Fixed.

**Found by.** An independent test of the fixes, by a model.

**How it showed.** A prefetching subclass of `DataLoader`, which 028297a trained rightly, gets `ConfigError` before the run.
So does a `GradientAccumulationScheduler` with one constant factor.

**Cause.** The group loads the batches itself, and cannot tell such an `__iter__` from [one that changes or leaves out
samples](sampler-of-own-is-replaced.md).

**Fix.** The `__iter__` is tried. A twin of the loader gets known batches in the place of PyTorch's, and must give back as many,
equal but for their device. That is done before the run with [repeats of its first batches](loaders-own-order-ignored-again.md), and at each step with copies of
that step's. A sampler gets a known order in the same way. Under Accelerate nothing is tried, since `prepare` drops a loader's
own `__iter__` in Accelerate alone too. A `GradientAccumulationScheduler` with one factor for the run's epochs sets the group's.
028297a had been right only for a factor of 1: with 4 it took 72 steps, and Lightning alone 18.

**Options that lost.** Opaque stand-ins for batches would refuse a loader that moves them to a device, and pass one that changes
only tensors. To run the `__iter__` over a whole epoch would deadlock, since it asks for batches that depend on the next commit.

**Cost.** Such a loader's batches are copied and compared at each step. A trial is no proof: one that reorders or
leaves out batches only beyond the first 256, only after 100 epochs, or only after a call of its `set_epoch`, goes unseen.

**Test.**
`tests/torch/integrations/test_loaders.py::test_a_loader_that_only_passes_its_batches_on_trains`, `test_lightnings_options` and
`test_a_loader_that_leaves_out_a_later_batch_is_refused_before_its_step`
