# A worker whose gradients were wild at the group's rate was not held back

Subject: Training. Rank 2. Fixed.

**Found by** a reading of the project's own record, by a model.

**How it showed.** Under SGD with no `clip_norm`, a DiLoCo worker whose gradients were 1,000 times the others' moved the model by its full share.
So did a flipped bit in its live weights.

**Fix.** [An outsized offer is held back](../wrong-rates.md), whatever caused it.

**Tests.** `tests/torch/schemes/test_rates.py::test_one_workers_wild_offers_are_held_back`, and `test_every_sample_counts_beside_a_wild_worker_or_a_flipped_weight` beside it.
