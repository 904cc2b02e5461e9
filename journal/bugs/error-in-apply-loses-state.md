# An error in `after_step` ended every worker, and none could save

Subject: Training. Rank 2. Fixed.

**Found by** an independent test of the adapter, by a model.

**How it showed.** The hook runs on every worker in the same step, so a bug in it closed them all, and `worker.save` raised `WorkerClosed`.

**Cause.** Any error in `apply` counted as leaving half a step. But the hook comes last, and the state is whole just before it.

**Fix.** Before the hook, `Replica` notes the optimizers' groups, what is frozen, and a mark of everything else. After an error it puts the
first two back. If the marks are unchanged, the state is the one from before the hook, and it records that the hook is owed. `save` then writes it
although the worker has left, and `found` calls the hook for that step. The test's run ends with the same bits as one whose hook never raised.

**Options that lost.** Saving whatever the hook had left would silently skip the rest of it, such as the unfreezing in which the bug was. Keeping
the worker in the group would let a state that may differ be served and audited.

**Cost.** With `after_step`, each step walks the optimizer's state and reads each `extra` object's state dict once more.
[A tensor that was written](half-a-step-cannot-be-saved.md) cannot be taken back.

**Test.** `tests/torch/test_hook_errors.py::test_the_saved_run_goes_on_as_if_the_hook_had_never_raised`.
