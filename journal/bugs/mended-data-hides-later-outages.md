# Failures that had outlasted one wait hid later outages for good

Subject: Training. Rank 2. Fixed.

**Found by** a reading of the code, by a model, and staged on the loader.

**How it showed.** A third of the samples failed for over five minutes, and were then mended. When another third went away for 20 s, the worker did not wait, and blamed sound samples. So did a new worker.

**Cause.** The share that has outlasted a wait counts as usual. It could only rise, and joiners and checkpoints inherit it.

**Fix.** While there is such a share, a worker reads random samples until one fails, at its first whole batch and then once a minute. If so many load in a row, over as many checks as it takes, that chance cannot explain it, the share and the count of failures are dropped.

**Cost.** A few reads a minute, and at most 256. Data that fails again costs another wait. An outage that begins before that check still [looks like the bad data](first-failures-of-an-outage.md).

**Tests.** `tests/torch/data/test_mended_data.py`
