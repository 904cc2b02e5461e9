# `SparseAdam` leaves out a row whose mean gradient is exactly zero

Subject: Training. Rank 2. Open.

Found by a reading of the project's own record, by a model. The group's mean is dense, so such a row looks as if nobody had looked it up,
and its moments miss a step. A fix needs a flag for each row in the update. It was not built.

Test: `tests/known/test_training.py::test_sparse_adam_decays_a_row_whose_gradient_is_zero`, which is expected to fail.
