# One NaN sample spoiled the running statistics of a module in `extra` for good

Subject: Training. Rank 2. Fixed.

Found by an independent test of the adapter, by a model. The guard that puts seeded values back knew the model's buffers and the `seeded`
objects, but not the seeded part of further modules.

It now copies and mends those too. Cost: one more copy of them at each step.

Test: `tests/torch/test_nonfinite.py::test_a_teachers_statistics_are_put_back_too`.
