# One death made `OneCycleLR` end every worker at once

Subject: Training. Rank 1. Fixed.

Found by an independent test of the adapter, by a model. The data then needed a few more steps than planned, and the scheduler raised inside
`apply` on every worker.

A `OneCycleLR`, also within another scheduler, now holds its last rate while its count goes on. So does any schedule that would take a rate
below 0, as a line from a `LambdaLR` does. Catching the `ValueError` would have hidden other errors, and PyTorch's last allowed step already
goes past the curve. A cosine is left to rise again, since PyTorch documents that.

Cost: the rate after the last planned step is that of the one before.

Test: `tests/torch/schemes/test_inner.py::test_a_schedule_that_runs_out_holds_its_last_rate`.
