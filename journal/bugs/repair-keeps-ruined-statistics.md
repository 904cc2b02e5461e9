# A repair keeps the statistics that the flipped weight has ruined

Subject: States. Rank 2. Open.

**Found by.** An independent test of the fixes, by a model.

**How it showed.** Under `Replica`, a weight's top exponent bit flipped, and the next forward pass added about 1e35 to a running mean. The weight was repaired. A checkpoint that the worker saved 40 steps later still had a mean of 1e33.

**Cause.** Seeded values are put back only if they are NaN or infinite, and a repair leaves them alone.

**Tried.** Nothing yet. After a repair for damage, the worker could take its donor's float buffers, or put back those of its last sound step.

**Tests.** `tests/known/test_statistics.py`
