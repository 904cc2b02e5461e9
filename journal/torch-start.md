# From a process's start to its first counted gradient

A new user's replacement took 62 s, of which the join was 6, and two of its first three gradients were dropped. The aim was the
imports, the join and two ordinary steps, with none dropped.

## The first gradient

Ranks change only with a step, so a `Replica` joiner's first gradient was always dropped. That is also a rehearsal: whatever it
compiles or faults in, nobody waits for it.

| option | verdict |
| --- | --- |
| `join` waits for the rank | A program that loads data or compiles after `join` would stall the group and be dropped. A join to a group at rest would never return. |
| The first read of `worker.rank` waits | The loop has read `worker.step` by then. |
| **`worker.ready()`** | One line, in the manual's main example. A program without it behaves as before. |

Its first form sat a step out with a gradient of zeros, and asked for the rank only after it had faulted in 3 GB for that. It now asks first.
`python benchmarks/adapter/torch_start.py --threads 10`, with SmolLM2-360M in float32 and AdamW, two workers on 24 cores:

| | counted after, s | bound | join | steps after the join | a step, s |
| --- | --- | --- | --- | --- | --- |
| `Replica`, 4.3 GB, first form | **24.1**, **17.0** | 15.8, 14.7 | 1.8, 1.2 | 3.7, 2.5 | 4.6 |
| `Replica` | **17.4**, 15.7 | 16.8, 15.9 | 1.9, 0.9 | 2.1, 1.9 | 4.9 |
| streaming, 1.4 GB | **20.6**, 14.9 | 17.5, 19.9 | 0.4, 0.4 | 2.5, 1.3 | 6.4, 7.3 |

Bold figures miss. No gradient was dropped. Under `Replica` the rank takes 0.6 of a step, and the first real step 1.4, for which the group waits.
A streaming joiner whose first step ends just after its thread has answered a sync waits for the next. With a model of 135M on 8 cores, that was
1.0, 1.1, 2.8 and 3.4 steps. Why a streaming step is longer than `Replica`'s on a CPU was not traced.

## A `Replica` that is alone

It took 1.8 to 2.2 times plain PyTorch's step, and the aim was 1.1. With updates in shared memory it took 1.17 to 1.22. For SmolLM2-135M,
an update of 538 MB, `commit` then took 190 ms more than PyTorch's optimizer step:

| | ms |
| --- | --- |
| gradients into one vector, and into shared memory | 30 |
| two checks that it is finite | 12 |
| the audit's spot | 25 |
| the sidecar's sum and digest | 80 |
| dividing by the weight, on one thread | 40 |

The division now uses all threads, but the gain is below the spread between runs. `python benchmarks/adapter/torch_alone.py` then gave **1.30** at 128 tokens a step,
**1.25** at 512 and 1.03 at 2,048, with 10.2 GB of memory against 8.2. So the aim is met only by steps of a few seconds. Sending nothing
would remove the rest, but a joiner can arrive during any step and needs its update, and the trainer cannot know that ahead.

Changes to the sum then made it **1.57**, **1.44** and 1.14, and nobody noticed, since they were timed among twelve. The trainer waited 360 ms for
a sidecar that was mostly idle. My guess was page faults. It was a pause of 5 ms between looks at a long sum, which helps while stripes arrive from the
network, and a limit of four stripes for each look, which a lone member meets 64 times. With the pause only while it waits for the streams, that
wait is 90 ms, and the ratios are **1.15**, **1.18** and 0.97. What is left, in ms: 90 for adding and hashing on one thread each, 30 for two copies, 20 for
the division, 12 for the check, and 25 for the audit's spot in some steps.

At 224de32, with 14 threads each, a `Replica`'s first gradient counted 2.0 to 2.2 steps after its join, and a streaming worker's 2.7 to 2.9, in three runs each.
Nothing has been tried for the latter. Its thread would have to offer again for a sync that it has already answered.
