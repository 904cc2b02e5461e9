# Thin connectors for torchtitan and Trainer

## The problem

No existing trainer ran under streaming. The three integrations use `Replica` with one process, and
are some 5,000 lines, most of which share callbacks' state and write the tools' own checkpoint
folders. A trial forced both trainers under streaming with 18 lines each, and met these traps:

- With torchtitan's loader, a joiner began on the founder's first batch.
- Handing over torchtitan's list of optimizers turned off the experts' balancing.
- `Trainer` logged the stand-in optimizer's rate, and a joiner's first loss was a fifth of the truth.
- Accumulation made several batches for one `commit`.

## The design

Under streaming the inner loop is local, so nothing but the weights and the sampler need agree. A
connector therefore only feeds its tool from `batches`, and puts `commit` in the place of the
optimizer's step. `Swarm` has what both share: the start, the saves and the end.

| question | choice | what lost |
| --- | --- | --- |
| Who founds? | The file `found`, as in `deploy/`. | A flag. A supervisor repeats it, and telling a worker to found gives up a pending handover. |
| When does the run end? | With the sampler, whose `epochs` may now be a fraction. | At a step or a count. Workers would stop apart, and lose their last round. |
| What is the tool's step? | The worker's inner step. | The schedule's. With workers missing it repeats, and the tool would evaluate twice. |
| A slow worker skips a multiple. | Its number stops at that multiple on the way. | Changing each tool's tests for what is due. |
| An epoch's last batch is short. | Each rank runs all its microbatches, and fills up with ones that have no weight. | Fewer microbatches on some ranks hang FSDP2, and larger ones may not fit. |
| Who clips? | `commit`. | The tool. `status` would then show the clipped norm, and hide every spike. |

**torchtitan** keeps its own `train` and `train_step`, with stand-ins for the optimizers, schedulers
and checkpointer. Its container of optimizers has no rates of its own, so the recipe could not read
it. The optimizers within take over its hooks instead. It still takes a norm for its log, which is
one more pass over the gradients. It raises on a loss that is not finite, but only in a step that it
logs. The connector lets that pass, since the group has taken the batch back.

**Trainer** gets its own inner loop, which calls its `training_step`, callbacks, logging and
evaluation. The stock loop counts epochs and steps before the model is wrapped, which is before a
joiner knows them.

## Found on the way

- torchtitan 0.3.0's default backend, `spmd_types`, fails in `fully_shard` on PyTorch 2.13.
- With `full_dtensor` and the chunked loss, torchtitan logs the loss times the number of data ranks.
  It does so without Swarmfill too. The loss that the group is told is right.
- 0.4.0 does not import on PyTorch 2.13. 0.5.0 moves the step into a `TrainingEngine`, so a connector
  for it would override `optim_step` and `microbatch_generator`. Only its source was read.

## Tests

Between two syncs, each connector's losses, norms and rates equal the plain tool's within 0.02%, and
its weights within 0.0002. That holds for torchtitan on 1, 2 and 4 ranks, the last with tensors and
experts in parallel, and for `Trainer` in one process, under DDP and under FSDP2. Accelerate offers
FSDP2 only on accelerators, so the test switches it on by hand. One run of each goes through joins, a
kill, a handover, a SIGTERM and a restore, and its count of tokens ends exact.

HSDP, selective activation checkpointing, bfloat16 weights, `torch.compile` with `aot_eager`, and
torchtitan's Llama and Qwen3 each ran once on two ranks, and their exports equalled their models.
