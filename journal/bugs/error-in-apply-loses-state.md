# An error in `after_step` ended every worker, and none could save

Subject: Training. Rank 2. Fixed.

**Found by** an independent test of the adapter, by a model.

**How it showed.** The hook runs on every worker in the same step, so a bug in it closes them all, and `worker.save` raises `WorkerClosed`. The run
went back to its last checkpoint. `apply` changes the state in place, so after an error it may be half a step on.

**Tried, and undone.** d394338 marked the state before the hook, took back rates, groups and freezing after an error, and let `save` write the state
if the marks were unchanged. `found` then ran the hook again. The marks missed too much, so that [half a hook's work was saved and done
twice](saved-hook-runs-twice.md), in silence. More marks would not make it exact, since a write through `.data` or numpy leaves none.

**Tried, outside the product.** A digest of the whole state saw all five changes of `test_a_state_that_the_hook_left_half_changed_is_not_saved`. For a Llama of 42 million
values under AdamW it takes 55 ms on one core of an AMD EPYC, beside the optimizer's 371 ms (medians of five). Every step of every program with a hook would pay that, also in
a joiner's catch-up, and on a GPU it would wait for the device. It would help only a program that catches the error and saves, and only if the hook had written nothing. Under torchrun
that save was killed when the other ranks exited, which a digest does not mend. So the save was not built again: the bug is loud, and the last checkpoint is sound.

A copy would also cover [a hook that has written](half-a-step-cannot-be-saved.md), and would double the memory.

**Fix.** Both attempts tried to prove the state sound, and nothing needs that. A worker whose `apply` has raised, and that knows of no other copy, writes the state as it is, to a
rescue file in which every tensor is marked as damaged. `restore` refuses that file, so nothing happens in silence, and no restart picks it up. `mend` with `keep_damage=True` makes a
checkpoint of it. That bears the last whole step, so the failed one is done again, with its hook. Had it borne the failed step, a hook that unfreezes a layer there would never run.

It costs a step nothing. Under torchrun the other ranks are told only after the write: two ranks left a whole file of 302 MB, once under DDP and once under FSDP2.

**What remains.** The failed step's update counts twice, in whole or in part, and so does whatever the hook had done. The user chooses between that and the last checkpoint.
[No exact state exists](half-a-step-cannot-be-saved.md) by then.

**Test.** `tests/torch/test_hook_errors.py::test_the_run_goes_on_from_the_half_step_once_somebody_accepts_it`
