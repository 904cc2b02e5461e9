# After an error in the middle of an optimizer's step, no worker can save

Subject: Training. Rank 2. Open.

It is what is left of [an error in `apply`](error-in-apply-loses-state.md), which an independent test of the adapter, by a model, found. Under
`Replica`, the optimizer's step raises, or `after_step` does once it has written to a tensor or an `extra` object. If that happens on every worker, the
run goes back to its last checkpoint.

The old values are overwritten, and a step of floating-point numbers cannot be run backwards. Only a copy of the whole state before each step
would keep them, which doubles the memory that a worker needs. Saving the mixture would give a checkpoint of no step, so `save` refuses it.

Test: `tests/known/test_training.py::test_a_state_can_be_saved_after_an_error_in_the_middle_of_a_step`, which is expected to fail.
