# `SparseAdam` left out a row whose mean gradient was exactly zero

Subject: Training. Rank 2. Fixed.

**Found by** a reading of the project's own record, by a model.

**Cause.** The group's mean is dense, and the optimizer got its rows that were not zero. A row whose gradients were zero, or cancelled, missed a
step. Under `Quantized` the opposite happened too: rounding noise reached rows that nobody had looked up, and Adam moved them by full steps.

**Fix.** Each row of a parameter that `SparseAdam` holds has a flag in the update, as each parameter has. A tiny marker in a row of zeros would have
cost nothing, but misses gradients that cancel.

**Cost.** For each such row, an update has 4 more bytes, or under `Quantized` as many as for 64 values.

**Test.** `tests/torch/test_ordinary.py::test_sparse_adam_steps_just_the_rows_that_were_looked_up`.
