# A worker whose gradients are wild at the group's rate is not held back

Subject: Training. Rank 2. Open.

**Found by** a reading of the project's own record, by a model.

**How it shows.** Under SGD with no `clip_norm`, a DiLoCo worker whose gradients are 1,000 times the others' moves the model by its full share.
So does one with a wrong rate in an optimizer of a class that no other worker has. An offer that is not finite is left out.

**Why no fix is possible.** Take two runs in which one worker's gradients are those same numbers. In one its loss is scaled wrongly, and in the
other it was dealt the rare samples that the model has yet to learn. The adapter sees the same in both, and must cut the first and keep the second.
[Three rules were built](../wrong-rates.md), and each threw sound samples away. `clip_norm` is how a program says what is too large.

**Test.** `tests/torch/test_rates.py::test_a_worker_whose_gradients_are_wild_is_held_back`, which is expected to fail.
