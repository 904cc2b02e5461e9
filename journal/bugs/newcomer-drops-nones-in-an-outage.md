# A worker that starts in a small outage loses the samples that `collate_fn` drops

Subject: Training. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it shows.** The data set gives `None` for a failed read, `collate_fn` drops those, and under a tenth of the data is away. A joiner trained without about 300 samples in 15 s. Their indices are logged, and do not count in `skipped`.

**Cause.** The group keeps no count of dropped samples, so a newcomer takes the share that it first sees for the usual one.

**Fix.** A worker's count of reads and failures is seeded state, so a joiner starts from its donor's. And where under one batch in a hundred holds a `None`, such a batch
is treated as unreadable: it is [tried again later](first-failures-of-an-outage.md), and what is given up counts in `skipped`.

An independent test of this fix found two needless waits of five minutes. The last tries at an epoch's end came in a row, and were counted as an outage. And a restore took on the saved count, though the new program filtered.
Neither counts now.

**Cost.** Three steps for each of those batches. A standby fetches its donor's description every 10 s once that count differs from its own, as it does for BatchNorm.
A worker that has no count to go by [has its own entry](nones-pass-for-a-filter.md).

**Test.** `tests/torch/data/test_outages.py::test_a_joiner_waits_out_a_small_outage_that_collate_fn_hides`
