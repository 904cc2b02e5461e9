# A third party's optimizer that has stepped before, and copies the weights, is zeroed by a reset

Subject: Training. Rank 2. Fixed.

**Found by** a model, while it fixed [the case without copies](reset-zeroes-a-used-optimizer.md).

**How it showed.** Such an optimizer has master weights, and other values that do not begin at 0. After a repair or a held offer, those were 0.

**Cause.** A reset gives the copies the group's weights. MADGRAD's sums are measured from its copy, so they must then be 0, or the model would make their whole move again. Step sizes beside master weights must not be.
The adapter sees the same in both: a copy that follows, and a tensor that each step changes. Only a new optimizer would show the difference, and [none of the program's code may be run for that](../no-optimizer-trials.md).

**Fix.** The constructor refuses such an optimizer, with the name of the value whose start is unknown. Adam's moments, a momentum and MADGRAD's sums are known to begin at 0.

**Cost.** A value that does begin at 0, under another name, is refused too. Of 126 optimizers from `pytorch_optimizer` and `schedulefree` that had taken seven steps, none was.

**Tests.** `test_a_used_optimizer_with_copies_and_a_state_of_unknown_start_is_refused` and the next, in `tests/torch/schemes/test_inner.py`.
