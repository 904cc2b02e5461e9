# An error in `after_step` ends every worker, and none can save

Subject: Training. Rank 2. Limit.

**Found by** an independent test of the adapter, by a model.

**How it shows.** The hook runs on every worker in the same step, so a bug in it closes them all, and `worker.save` raises `WorkerClosed`. The run
goes back to its last checkpoint. `apply` changes the state in place, so after an error it may be half a step on.

**Tried, and undone.** d394338 marked the state before the hook, took back rates, groups and freezing after an error, and let `save` write the state
if the marks were unchanged. `found` then ran the hook again. The marks missed too much, so that [half a hook's work was saved and done
twice](saved-hook-runs-twice.md), in silence. More marks would not make it exact, since a write through `.data` or numpy leaves none.

**Tried, outside the product.** A digest of the whole state saw all five changes of `test_a_state_that_the_hook_left_half_changed_is_not_saved`. For a Llama of 42 million
values under AdamW it takes 55 ms on one core of an AMD EPYC, beside the optimizer's 371 ms (medians of five). Every step of every program with a hook would pay that, also in
a joiner's catch-up, and on a GPU it would wait for the device. It would help only a program that catches the error and saves, and only if the hook had written nothing. Under torchrun
that save was killed when the other ranks exited, which a digest does not mend. So the save was not built again: the bug is loud, and the last checkpoint is sound.

A copy would also cover [a hook that has written](half-a-step-cannot-be-saved.md), and would double the memory.

**Why it is a limit.** The plain `Trainer` is also left with its last checkpoint, and only steps that can be trained again are lost.

**Test.** `tests/torch/test_hook_errors.py::test_the_saved_run_goes_on_as_if_the_hook_had_never_raised` and `test_the_plain_trainer_also_keeps_only_its_last_checkpoint`.
