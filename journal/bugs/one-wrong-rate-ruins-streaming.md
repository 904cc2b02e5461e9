# One worker with a wrong learning rate ruined the group's model

Subject: Training. Rank 1. Open.

Found by an independent test of the adapter, by a model. A fourth worker with a rate 100 times too high joined a converged run. Nothing
limits an offer below 1e18, and nothing names the worker.

Three guards were built, and each was undone because it harmed sound workers: less weight for large offers, a lowered rate, and a refusal of
the worker. [The decision](../wrong-rates.md) has each with its numbers. There is no guard now, as at 028297a.

Test: `tests/torch/test_rates.py::test_one_workers_wild_offers_are_held_back`, which is expected to fail.
