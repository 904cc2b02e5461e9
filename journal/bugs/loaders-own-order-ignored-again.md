# A loader that reorders its batches, or changes in a later epoch, passed its trial

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test of the fixes, by a model.

**How it showed.** A loader that shuffles its batches, one with a curriculum, and a sampler that shuffles from its second epoch on all
trained in sorted order, in silence.

**Cause.** [The trial](passing-loader-is-refused.md) had repeats of one batch, and one epoch.

**Fix.** It has eight different batches, and one twin goes through the run's epochs, up to 100. A sampler is tried in its first
three epochs and its last, with `set_epoch`.

**Cost.** Such a loader's first eight batches are read once more. A sampler that differs only in other epochs goes unseen.

**Test.** `tests/torch/integrations/test_loaders.py::test_a_loader_that_chooses_or_changes_its_samples_is_refused`
