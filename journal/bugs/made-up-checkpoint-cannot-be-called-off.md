# A callback cannot call off a checkpoint that is made up between evaluations

Subject: Connectors. Rank 2. Open.

**Found by.** A model that read [the fix for the veto](trainer-ignores-veto-of-save.md).

**How it showed.** A callback clears `should_save` in `on_evaluate`. A worker sits out the step that is due, whose writer then leaves. It writes a checkpoint at its next step, and
with a limit of 1 that deletes the one which the callback meant to keep.

**Cause.** The worker cannot tell a checkpoint that was called off from one whose writer died. Both leave no folder, and it has not run the hook for that step.

**Tried.** Nothing was built. To make none up would bring back the loss of a checkpoint whenever its writer dies. The verdict would have to travel with a later step, and a writer that dies
first never sends it.

**Test.** `tests/torch/test_integrations_together.py::test_a_callback_may_call_off_a_checkpoint_that_is_made_up_between_evaluations` is expected to fail.
