# A foreign object with a hash in its name blocks a restore from a bucket

Subject: Operators. Rank 3. Fixed.

**Found by.** An independent test, by a model.

**How it showed.** With `metrics-UUID.json` in the folder, `restore` raised `BadCheckpoint` until the next save.

**Cause.** Any JSON object with 32 hexadecimal digits in its name passed for a damaged manifest.

**Fix.** The whole name must be one that a writer gives.

**Tests.** `tests/checkpoint/test_buckets.py`.
