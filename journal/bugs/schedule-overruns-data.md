# The empty steps that end a DiLoCo run stepped `OneCycleLR` past its end

Subject: Training. Rank 1. Fixed.

Found by an independent test of the adapter, by a model. With no fault, `batches` raised before the last round was applied.

A schedule now [holds its last rate](one-death-overruns-schedule.md). Not winding it in empty steps would not have been enough, since
batches that are dealt again come after them.

Test: `tests/torch/schemes/test_inner.py::test_a_schedule_that_runs_out_holds_its_last_rate`.
