# A third party's optimizer that has stepped before, and copies the weights, is zeroed by a reset

Subject: Training. Rank 2. Limit.

**Found by** a model, while it fixed [the case without copies](reset-zeroes-a-used-optimizer.md).

**How it shows.** Such an optimizer has master weights, and other values that do not begin at 0. After a repair or a held offer, those are 0. Handing it over before its first step avoids that.

**Why it must stay.** A reset gives the copies the group's weights. MADGRAD's sums are measured from its copy, so they must then be 0, or the model would make their whole move again. Step sizes beside master weights must not be.
The adapter sees the same in both: a copy that follows, and a tensor that each step changes. Only a new optimizer would show the difference, and [none of the program's code may be run for that](../no-optimizer-trials.md).

**Test.** `tests/known/test_training.py::test_a_used_optimizer_with_master_weights_keeps_its_step_sizes`
