# Each sync cost the trainer time for every part

Subject: Training. Rank 4. Fixed.

**Found by** an independent test, by a model.

**How it showed.** A step of one model took 23 core-ms with 100 parts, 92 with 1,000 and 360 with 10,000, although its sync got smaller.

**Cause.** Each sync ran Python for every part: to encode its median, to screen the offers, to add the step to its unsent work, and to look at its tensor.

**Fix.** [Each of those is now done once, or by one native call](../cost-of-parts.md). The stored bytes are the same as before.

**Cost.** About 200 bytes of memory for each part.

**Tests.** `tests/outer/test_many_parts.py`.
