# The reference of an optimizer that no trial can step moves with the model

Subject: Training. Rank 2. Fixed.

**Found by** a reading of the code, by a model. 028297a moved none of an optimizer's state.

**How it shows.** An L2-SP optimizer has its reference in its state, and its step needs the real parameters: it looks them up by `id`, needs their shapes, or runs the model. Under either DiLoCo each sync moves the reference, and nothing is logged.
The same happens if the optimizer holds the model or makes its state in `__init__`, and no step of the trial reads the reference.

**Cause.** With no trial, all state that resembles the weights is taken for a working copy.

**Tried.** [A miniature](untried-optimizers-reference-moves.md) mended the optimizers that only hold the model or its parameters. Leaving state alone that a trial does not read was in the code for a while, and
[pulled a group from 1.0 to 0.3](idle-slow-weights-pull-to-a-joiners-start.md). A trial on a whole copy was not built: it takes the model's memory again, and fails on an `id` too.

**Fix.** The trials are gone. Each copy of the weights is [declared or refused](../weight-copies.md).

**Test.** `tests/torch/schemes/test_weight_copies.py::test_no_sync_moves_the_reference_of_an_optimizer_that_no_trial_can_step`.
