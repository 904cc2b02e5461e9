# A patient `Lookahead` was taken for a reference, and a joiner's random start entered the model

Subject: Training. Rank 2. Fixed.

**Found by** an independent test of the fixes to training, by a model.

**How it showed.** With `k=300` and zero gradients, a joiner took the group's weights from 1.0 to 0.75 under both DiLoCos, and nothing was logged.

**Cause.** [The trial for references](diloco-moves-reference-weights.md) took 256 steps in which nothing happened for proof of a constant. No load or sync then reached the slow weights.

**Fix.** At first a reference also had to change the next 12 steps, at a rate of 1. That [moved a reference whose pull had a warm-up](late-reference-moves-with-the-model.md). Now the optimizer is tried once more with
its long periods shortened, as that entry describes.

**Test.** `tests/torch/schemes/test_inner.py::test_a_copy_that_is_slow_to_pull_the_weights_back_is_still_one`
