# A second test of the trainers, on real processes

## The problem

The [connectors](thin-connectors.md), [placements](placements.md), the [schedule](schedule-by-samples.md)
and the [ring](pinned-ring.md) had only their authors' tests. This one was written from the manual by a
model that had written none of them. Everything ran on CPUs over gloo, on three busy cores.

## The promises, and how each was checked

| promise | check |
| --- | --- |
| The same inner steps as the plain tool | 48 settings ran with and without a `Swarm`. Their losses, norms, rates, weights, evaluations and callbacks' events were compared. |
| Each sample once | A sample's first token is its own, so only it can move that row of the embedding. Every such row must have moved at the end, and 64 spare ones must not. Samples have 12 to 31 labels, by a hash, and `tokens_used` must be their exact sum. Only a worker that met a fault may have had its samples trained again. |
| A lab's data stays there | Every rank recorded the samples that reached its model. |
| Equal bits on any mesh | Each life drew its layout anew, and all ranks' digests must agree at the end. |
| The export loads | By `from_pretrained`, or by torchtitan's `initial_load_path`, with the same digest. |
| The schedule follows the data | Each step's rate must be the schedule's, near the group's count of samples. It led that count by 8 steps at most. This was not checked under torchtitan, whose last rates were read instead. |
| Evaluations and logs | No multiple may be skipped, steps rise, losses are finite, and ranks agree. |
| A spike's source shows | One worker's loss was made to jump, and `status` and its metrics were read. |
| Bad settings are refused at the start | Joiners had another schedule, plan, length or round, and founders had settings that cannot work. |

The faults came every 3 to 20 s: a worker or one of its ranks was killed or paused for up to 14 s, all
workers were killed, a joiner was ended while it started, one or all got SIGTERM, the whole run was
killed and restored, or it was handed over to another `inner_steps`. With holders, the workers came
from two labs' pools, and each life had an empty disk. Joiners pulled early, and built on `meta` where the tool can.

| run | layouts | lives | faults | result |
| --- | --- | --- | --- | --- |
| `Trainer`, a mixture, holders | one process, DDP, FSDP2 | 16 | 9 | A skipped evaluation. |
| `Trainer`, experts, three of four planned workers, loader processes | the same | 9 | 6 | The same. |
| torchtitan, a mixture, holders | FSDP2, DDP, tensors, experts, `full_dtensor` | 38 | 21 | The same. |
| a plain loop, a mixture, holders | float8 all-gather, tensors, the stand-in device's ring, `outer_device` | 22 | 4 | Two layouts could not join from `meta`. |
| that again, after the fixes | the same | 36 | 20 | All held. |
| torchtitan under `torchrun`, after the fixes | as before | 22 | 9 | All held. |
| `Trainer`, experts, a mixture, holders, after the fixes | also `from_pretrained`'s tensors, experts and FSDP2 | 39 | 22 | All held. |

No run lost a sample or ended with unequal bits.

## What it found

Each has a test that failed before its fix. No release had any of them.

| fault | fix |
| --- | --- |
| **If the worker of rank 0 died at the last save, the finished run had no checkpoint,** and the others exited with status 0. | The three lowest ranks write it. All workers would upload 4 TB at 7B, and waiting for the writer would need the group to outlive its data. |
| **With a schedule-free optimizer, workers ended with different weights.** The last evaluation moved them by each worker's own state. | That state is cleared first. |
| Epochs ended late, and three short ones passed as one, since the group's count trails. | They go by the schedule's count, which includes a guess at the unreported samples. |
| A worker that skipped past an evaluation and a save stopped only for the longer interval. | It stops for each. |
| `sync_each_batch` was ignored, so FSDP2 held whole gradients. | It is followed. |
| `split_batches` and a subclass's own sampler were ignored. | They are refused. |
| Tensor parallelism without FSDP2 could not join from `meta`, and was told that its weights shared memory. Nor could float8 in one process. | Both get memory. |
| A fleet could not stop its workers from saving. | `saves=False`. |
| A joiner's `train_samples_per_second` was too low. | It counts its own steps. |

A run under `torchrun` first seemed to lose 8 samples, but its plan of 133 steps had left them out.

## Not tested

`save_model` under Accelerate's FSDP2 fails on a CPU, with the plain `Trainer` too. So do torchtitan's
CPU offload and its optimizer states in bfloat16. gloo cannot gather a unit that is all float8.
