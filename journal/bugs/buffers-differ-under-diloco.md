# Under DiLoCo, workers with equal weights ended with different models

Subject: Training. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** With a router's bias in a buffer, two workers' final models routed a third of the tokens differently, and nothing was logged.
BatchNorm's statistics differed likewise.

**Cause.** Neither DiLoCo synced any buffer.

**Fix.** [Floating-point buffers are averaged](../buffers-under-diloco.md).

**Test.** `tests/torch/schemes/test_synced_buffers.py::test_a_run_ends_with_one_model`.
