# One test for outages

The loader used to judge each failed batch by 64 fresh probes, against the share that this worker had
blamed so far. Four bugs came of that: a newcomer had no share, a lucky draw ended a wait, each blame
raised the share, and a batch from which `collate_fn` dropped `None` was never judged.

`data/outages.py` now pools all of a worker's reads. It takes each of the last 64 failures in turn as the start of an
outage, and compares the reads since with those before, by a likelihood ratio. The worker waits at a
ratio of e to the 9th. A batch that others have blamed is no evidence, since it was bound to fail.

| tried | result |
| --- | --- |
| Comparing only with twice the earlier share | With a steady 5% of dead links it waited after 466 reads. The first 116 had been clean, and so few say little. The two stretches must now also differ in a two-sample test. |
| Forgetting only the likeliest stretch when an outage ends | Over 300 short outages the rest added up, and a batch was blamed. All failures since the batch first failed are now forgotten too. |
| Treating a `None` as an error | Not built. A program that filters its data so would lose three steps for each such batch. |

[The first few failures](bugs/first-failures-of-an-outage.md) cannot be told from bad samples, so their last try waits for the epoch's end.
