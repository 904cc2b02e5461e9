# One worker with a wrong learning rate ruined the group's model

Subject: Training. Rank 1. Fixed.

Found by an independent test of the adapter, by a model. A fourth worker with a rate 100 times too high joined a converged run. Nothing
limited an offer below 1e18, and nothing named the worker.

Three guards were built and undone, because each harmed sound workers. The fourth holds the offer back, and has another worker train on the
same batches. [The decision](../wrong-rates.md) has each with its numbers.

Test: `tests/torch/schemes/test_rates.py::test_one_workers_wild_offers_are_held_back`.
