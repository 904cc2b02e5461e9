# A holder that was stopped saved an old step, and exited with 0

Subject: Operators. Rank 1. Fixed.

**Found by.** An independent test, by a model.

**How it showed.** It had received step 669, and its last checkpoint held 510.

**Cause.** It saved the step that it had applied, while later updates still waited in its queue.

**Fix.** It asks its sidecar for the last step, and applies up to that before it saves. If no trainer is left after the
save and more steps have come, it saves again.

**Test.** `tests/outer/test_holder_storage.py::test_a_holder_that_is_stopped_first_applies_all_that_it_has_received`
