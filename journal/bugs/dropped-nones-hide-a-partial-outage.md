# A `collate_fn` that dropped `None` hid a partial outage

Subject: Training. Rank 1. Fixed.

**Found by** an independent test, by a model.

**How it showed.** One of two servers was away for 10 s. About 11,000 samples were in no update, and nothing was logged.

**Cause.** The loader looked for an outage only after an exception.

**Fix.** The reader reports each `None`, and those count as failed reads. If they show no outage, the batch is used as `collate_fn` made it, and the indices are logged. Putting such batches back would have cost three steps for each.

**Cost.** Such a batch is probed at most every 10 s. A data set that gives `None` for over a tenth of its samples stops each worker once for five minutes.

**Test.** `tests/torch/data/test_outages.py::test_a_collate_fn_that_drops_nones_hides_no_partial_outage`
