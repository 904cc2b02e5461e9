# The first few failures of a small outage can pass for bad samples

Subject: Training. Rank 2. Open.

**Found by** the tests of [the pooled test for outages](../outage-test.md), by a model.

**How it shows.** One small file of a data set that is read in order is away for 20 s. A lone worker gives up as many as three batches before it waits. They are logged and counted in `skipped`.

**Cause.** A few failures beside probes that all load are just what bad samples give.

**Left to try.** Keep the samples that were given up as unreadable in the sampler's state, and try them once more at the end of their epoch. Waiting five minutes for each bad sample would stop ordinary runs.

**Test.** `tests/known/test_outages.py`
