# After an error in the middle of an optimizer's step, no worker could save

Subject: Training. Rank 2. Fixed.

It is the harder part of [an error in `apply`](error-in-apply-loses-state.md), which an independent test of the adapter, by a model, found. Under
`Replica`, the optimizer's step raises, or `after_step` does once it has written to a tensor or an `extra` object. If that happened on every worker, the
run went back to its last checkpoint.

The old values are overwritten, and saving the mixture would give a checkpoint of no step, so `save` refuses it.

**Tried, and not kept.** `apply` copied the model's and the optimizer's tensors before each step, and put them back after an error. That took back a hook's write. With 42 million values under AdamW, on one
thread of a loaded host, a commit went from 228 to 405 ms of processor time, and the process's peak from 2,062 to 2,550 MB (one run each). That is 12 bytes for each parameter, or 84 GB at 7B, so programs that fit
today would not. It also left out the sampler, the schedulers and `extra` objects, and the save itself was not built on it.

**Fix.** The mixture goes into [a marked rescue file](error-in-apply-loses-state.md), from which the user may go on. It has every step since the last checkpoint.

**Why it cannot be exact.** A step in floating point maps several states to one, since it rounds, so the old values cannot be computed from the new. The step has no end to compute
either, since the program has raised. An exact state therefore needs a second copy of all that the step writes, on this worker or on one that has not begun the step. The first is the attempt above.
The second would make every step wait for two optimizers in a row, and a lone worker has nobody to wait. It was not built.

**Test.** `tests/torch/test_hook_errors.py::test_the_run_goes_on_from_the_half_step_once_somebody_accepts_it`
