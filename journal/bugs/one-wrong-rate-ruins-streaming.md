# One worker with a wrong learning rate ruined the group's model

Subject: Training. Rank 1. Fixed.

Found by an independent test of the adapter, by a model. A fourth worker with a rate 100 times too high joined a converged run. Nothing
limited an offer below 1e18, and nothing named the worker.

A worker whose rate is over eight times the group's is now refused by name. The first fix lowered the weight of
large offers, and threw sound samples away. [The decision](../wrong-rates.md) has each rule that was tried.

Test: `tests/torch/test_rates.py::test_a_wrong_rate_moves_the_group_no_further_than_a_sound_one`.
