# A few deaths near an epoch's end stalled every streaming trainer

Subject: Training. Rank 2. Fixed.

**Found by** an independent test of a large streaming run, by a model.

**How it showed.** After six deaths, each `commit` of every worker took 27 to 84 s, also after a restore.

**Cause.** Every batch of a dead worker barred the next epoch's batches that shared a sample with it. To find those, the sampler shuffled up to an epoch of batches, again in each pass.

**Fix.** Only a batch with real evidence against it bars others, and those are found by [inverting the shuffle](../sampler-at-scale.md).

**Test.** `tests/data/test_carrying.py::test_a_sync_visits_spans_and_not_batches_also_after_deaths_at_an_epochs_end`
