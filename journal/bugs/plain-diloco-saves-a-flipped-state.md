# `save` could write a flipped state, even just after it had refused that

Subject: Training. Rank 1. Fixed.

**Found by** an independent test, by a model, under plain DiLoCo. 81ce9419 has it too.

**How it showed.** A bit flipped in one worker's master weights, soon after an earlier repair. `worker.save` was refused at first. From the group's next step until the repair, which was up to 2 s, it replaced the checkpoint with the wrong value.

**Cause.** A save compared the state only with the seal of its own step. If an update came before any audit result had sent the worker to a repair, the damaged state was sealed anew. The worker remembered the change, and told the group, but the saver did not ask. Any state but streaming's could go this way.

**Fix.** No checkpoint is written from such a state until a pull has replaced it, or an audit has found it right. Rescue files are written as before.

**Cost.** None for a sound state.

**Test.** `tests/worker/test_editing.py::test_a_flip_reaches_no_checkpoint_after_an_update_has_passed_over_it`
