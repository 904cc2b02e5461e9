# With fewer buffer values than parts, one wild worker froze them all

Subject: Training. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** A BatchNorm of 32 values under 100 parts kept its first statistics for good, while one worker's stayed far out.

**Cause.** The outliers of a window are kept by its start. An empty window starts where the next does, and erased that list just before it was needed.

**Fix.** An empty window changes nothing.

**Test.** `tests/torch/schemes/test_odd_buffers.py::test_a_wild_worker_does_not_freeze_fewer_values_than_there_are_parts`.
