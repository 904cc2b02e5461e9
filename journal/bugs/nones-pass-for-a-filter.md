# In a run's first steps, a small outage that gives `None` passes for a filter

Subject: Training. Rank 2. Limit.

**Found by** the tests of [a related fix](newcomer-drops-nones-in-an-outage.md), by a model.

**How it shows.** A run begins, or is restored, while under a tenth of its data is away, and `collate_fn` drops the `None`s. Those samples are logged, but neither trained on nor counted in `skipped`.
The same holds later, if the outage is small beside the share that the program always drops, and for a joiner whose donor has no count of reads.

**Why it stays.** A data set that filters that share gives the same reads, and its batches must be used as they are.

**Tried.** Every batch with a `None` was treated as unreadable. That lost nothing, but an epoch of 200 batches that filters one sample in 25 took 641 steps.

**Test.** `tests/known/test_outages.py`
