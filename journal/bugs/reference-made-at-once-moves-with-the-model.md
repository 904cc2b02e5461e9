# A reference that only the optimizer's `__init__` makes moved with the model

Subject: Training. Rank 2. Fixed.

**Found by** the control run of an attempt at [another bug](joiner-decays-towards-its-random-start.md), by a model. 028297a did not do it.

**How it showed.** An L2-SP optimizer copied the pretrained weights to its state in `__init__`, and read them in `step`. Under DiLoCo the weights ended at 2.4 and 3.8 for 2.0, and nothing was logged.

**Cause.** A trial's copy of the optimizer has no state, so its step raised `KeyError`. For an optimizer that cannot be tried, all state that resembled the weights was taken for a working copy. One whose
step loops over its state did nothing in the trial, and so its master weights followed no sync.

**Fix.** Both kinds count as untried. What resembles the weights then goes through [the trial for references](diloco-moves-reference-weights.md), on a state that is filled as the real one is.
No verdict on pytorch-optimizer's own changes. Filling the state in every trial could have refused optimizers that work today.

**Cost.** Up to a second at the start, for such an optimizer. It also [left idle slow weights behind](idle-slow-weights-pull-to-a-joiners-start.md) and [let a reset zero the reference](reset-zeroes-a-used-optimizers-reference.md), which are both fixed.

**Test.** `tests/torch/schemes/test_inner.py::test_of_the_state_that_an_optimizer_is_made_with_only_the_master_follows`
