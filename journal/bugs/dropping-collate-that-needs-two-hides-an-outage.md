# An outage costs sound samples, if `collate_fn` drops unreadable ones and needs at least two

Subject: Training. Rank 2. Fixed.

**Found by** an independent test of the fixes, by a model. 028297a also did it.

**How it showed.** The data set gives `None` for a file that it cannot read. `collate_fn` drops those, and refuses fewer than two, as for a contrastive loss. The storage is away for 20 s, and a cache has the last batch.
Three workers gave up 72 and 96 sound samples in 2 runs of 2, counted and logged as bad data. 028297a gave up 96.

**Cause.** Where single samples are refused, [each probe is filled with the last batch](pairing-collate-makes-one-bad-sample-an-outage.md). Its new sample is dropped and the rest load, so no probe fails.

**Tried.** Nothing. A probe with only one cached sample would fail as it should, but also where `collate_fn` needs full batches.

**Fix.** A probe reads one sample, and fails if the data set raises or gives `None`. It runs `collate_fn` only if that takes a single sound sample, since some programs open their files there. No probe is filled with other samples.

**Test.** `tests/torch/data/test_bad_data.py::test_a_collate_fn_that_drops_samples_and_needs_two_hides_no_outage`
