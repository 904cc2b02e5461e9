# A callback cannot always call off a checkpoint that is made up

Subject: Connectors. Rank 4. Limit.

**Found by.** A model that read [the fix for the veto](trainer-ignores-veto-of-save.md).

**How it showed.** A callback clears `should_save` in `on_evaluate`. A worker sits out the step that is due, whose writer then leaves. It writes a checkpoint at its next step, and
with a limit of 1 that deletes the one which the callback meant to keep.

**Cause.** The worker cannot tell a checkpoint that was called off from one whose writer died. Both leave no folder, and it has not run the hook for that step.

**Fixed in part.** With saves by steps, each worker now asks its own callbacks. A veto in `on_step_end` counts, which it did not on a worker that was not to write.
One that has passed the due step shows the request to `on_log` and `on_evaluate` as it makes those up. A made-up checkpoint is deleted before any other, and its own save deletes no other kind, so no chosen one is lost.

**Why not in full.** Take two runs in which the writer dies just before its hook, and no other worker's loop has seen that step. In one the hook would have kept the checkpoint, and in the other called it off.
The survivor sees the same in both, and the weights of that step are gone. To make none up would lose a checkpoint whenever its writer dies. A worker that leads its next step is not shown the request either,
since one flag cannot say both that a callback consents and that it asks for a checkpoint of its own.

**Test.** `tests/torch/integrations/test_together.py::test_a_worker_asks_its_own_callbacks_before_it_stands_in`, the test after it, and `tests/known/test_tools_folders.py::test_a_callback_that_calls_off_every_checkpoint_gets_none`
