# `ZeroRedundancyOptimizer` failed under `Replica`, with advice that did not help

Subject: Training. Rank 3. Fixed.

Found by an independent test of the adapter, by a model. Rank 0 steps the whole optimizer alone, which that one cannot do.

It is now refused by name as the adapter is built. It never worked, so that costs nothing.

Test: `tests/torch/ranks/test_changes.py::test_a_divided_optimizer_and_a_wrapper_that_was_not_handed_over_are_refused`.
