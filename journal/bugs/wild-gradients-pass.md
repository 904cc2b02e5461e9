# A worker whose gradients are wild at the group's rate is not held back

Subject: Training. Rank 2. Open.

**Found by** a reading of the project's own record, by a model.

**How it shows.** Under SGD with no `clip_norm`, a DiLoCo worker whose gradients are 1,000 times the others' moves the model by its full share.
An offer that is not finite is left out.

**Tried.** [Three rules by an offer's size](../wrong-rates.md) were built, and each threw rare samples away. Rules that use more evidence were not
built: a worker that is large in every round although the sampler deals at random, or the loss that it reports. `clip_norm` bounds the gradients.

It is now a part of [one wrong rate](one-wrong-rate-ruins-streaming.md), since [every guard was undone](../wrong-rates.md).

**Test.** `tests/torch/test_rates.py::test_one_workers_wild_offers_are_held_back`, which is expected to fail.
