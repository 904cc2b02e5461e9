# `betas` stayed where `CyclicLR` had left them once it was replaced

Subject: Training. Rank 2. Fixed.

Found by an independent test of the adapter, by a model. A restore with a new schedule put back only the rates.

It now puts back the momentum too, if either schedule cycles it. It costs nothing.

Test: `tests/torch/state/test_restore.py::test_a_cycle_that_is_dropped_leaves_the_momentum_as_the_program_has_it`.
