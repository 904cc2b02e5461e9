# After an error in `after_step`, a half-changed state was saved

Subject: Training. Rank 2. Fixed.

**Found by** an independent test of the fixes to training, by a model.

**How it showed.** A hook halved a buffer, or moved an item between two lists of an `extra` object, and then raised. `save` worked, and the restored run
did that work again: it ended at 0.5 where a sound one had 1.0. Under torchrun, rank 0 was also killed while it saved 0.8 GB, since the others had exited.

**Cause.** [The save after such an error](error-in-apply-loses-state.md) judged the state by versions, addresses and leaves, which do not show every change.

**Fix.** That save is removed, and with it a walk of the state in every step.

**Cost.** The older bug is open again. It is loud, and leaves the last checkpoint sound.

**Test.** `tests/torch/test_hook_errors.py::test_a_state_that_the_hook_left_half_changed_is_not_saved`.
