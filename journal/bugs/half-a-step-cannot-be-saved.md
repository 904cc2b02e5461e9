# After an error in the middle of an optimizer's step, no worker can save

Subject: Training. Rank 2. Open.

It is the harder part of [an error in `apply`](error-in-apply-loses-state.md), which an independent test of the adapter, by a model, found. Under
`Replica`, the optimizer's step raises, or `after_step` does once it has written to a tensor or an `extra` object. If that happens on every worker, the
run goes back to its last checkpoint.

The old values are overwritten, and saving the mixture would give a checkpoint of no step, so `save` refuses it. No fix was tried. A copy of the state
before each step would double a worker's memory. One worker that applied each step only after another had survived it would need no copy.

Test: `tests/known/test_training.py::test_a_state_can_be_saved_after_an_error_in_the_middle_of_a_step`, which is expected to fail.
