# After an error in the middle of an optimizer's step, no worker can save

Subject: Training. Rank 2. Limit.

It is the harder part of [an error in `apply`](error-in-apply-loses-state.md), which an independent test of the adapter, by a model, found. Under
`Replica`, the optimizer's step raises, or `after_step` does once it has written to a tensor or an `extra` object. If that happens on every worker, the
run goes back to its last checkpoint.

The old values are overwritten, and saving the mixture would give a checkpoint of no step, so `save` refuses it.

**Tried, and not kept.** `apply` copied the model's and the optimizer's tensors before each step, and put them back after an error. That took back a hook's write. With 42 million values under AdamW, on one
thread of a loaded host, a commit went from 228 to 405 ms of processor time, and the process's peak from 2,062 to 2,550 MB (one run each). That is 12 bytes for each parameter, or 84 GB at 7B, so programs that fit
today would not. It also left out the sampler, the schedulers and `extra` objects, and the save itself was not built on it.

One worker that applied each step only after another had survived it would need no copy. That is a change of the protocol, and was not tried.

**Why it is a limit.** The plain `Trainer` is also left with its last checkpoint, and only steps that can be trained again are lost.

**Test.** `tests/torch/test_hook_errors.py::test_an_error_in_the_middle_of_a_step_leaves_the_last_checkpoint_whole` and `test_the_plain_trainer_also_keeps_only_its_last_checkpoint`.
