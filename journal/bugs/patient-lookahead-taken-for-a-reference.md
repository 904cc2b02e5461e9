# A patient `Lookahead` was taken for a reference, and a joiner's random start entered the model

Subject: Training. Rank 2. Fixed.

**Found by** an independent test of the fixes to training, by a model.

**How it showed.** With `k=300` and zero gradients, a joiner took the group's weights from 1.0 to 0.75 under both DiLoCos, and nothing was logged.

**Cause.** [The trial for references](diloco-moves-reference-weights.md) took 256 steps in which nothing happened for proof of a constant. No load or sync then reached the slow weights.

**Fix.** A reference must also change the next 12 steps, at a rate of 1. Among pytorch-optimizer's own, no verdict changes. A pull of 0.001 in bfloat16 is still seen.

**Cost.** One more short trial at the start. A reference that has no effect in the first 13 steps moves with the model.

**Test.** `tests/torch/test_inner.py::test_a_copy_that_is_slow_to_pull_the_weights_back_is_still_one`
