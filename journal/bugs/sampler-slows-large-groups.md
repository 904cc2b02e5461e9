# The sampler took a quarter of a second of each sync among 160 workers

Subject: Training. Rank 2. Fixed.

**Found by** an independent test of a large streaming run, by a model.

**How it showed.** Every worker spent 0.2 to 0.3 s of each sync in the sampler. Among 1,000 it was over 1 s, and 5 s after a quarter died. The garbage collector then stopped the trainer too.

**Cause.** Every lease was unpacked to a dict for each batch, three times in a sync.

**Fix.** Batches stay together in [spans](../sampler-at-scale.md).

**Test.** `tests/data/test_carrying.py::test_a_sync_visits_spans_and_not_batches_also_after_deaths_at_an_epochs_end`. `benchmarks/group/sampler.py` times it.
