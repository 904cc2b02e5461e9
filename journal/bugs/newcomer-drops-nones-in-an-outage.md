# A worker that starts in a small outage loses the samples that `collate_fn` drops

Subject: Training. Rank 2. Open.

**Found by** an independent test, by a model.

**How it shows.** The data set gives `None` for a failed read, `collate_fn` drops those, and under a tenth of the data is away. A joiner trained without about 300 samples in 15 s. Their indices are logged, and do not count in `skipped`.

**Cause.** The group keeps no count of dropped samples, so a newcomer takes the share that it first sees for the usual one.

**Left to try.** Report that count in a note, and keep it in the sampler's state. Taking the usual share to be zero would stop every joiner of a program that filters its data for five minutes.

**Test.** `tests/known/test_outages.py`
