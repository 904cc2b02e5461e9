# A pinned ring between the GPUs and the outer state

## The problem

On paper, eight ranks lost 12% of a 7B step to each `commit`. Every rank copied its share of a part
to pageable shared memory, rank 0 copied all of that to a buffer of its own, and the shift went back
the same way. Rank 0's two copies took 19 of the sync's 23 ms, while every GPU idled. A step also
waited 11 times for the other ranks. **Nothing here has run on a GPU.** The copies are counted on the
stand-in device, and the times are the host's.

## The ring

The sync thread's buffers for copies and shifts are now eight slots of the ranks' shared memory. The
native passes read and write a slot where it lies, and each rank registers it with CUDA when it first
uses it. A worker with one GPU has the same ring to itself.

A slot is free once no tensor refers to it. The outbox drops copies in five places, and none of them
needs to know of the ring. When all slots are taken, a buffer is private and passes through the old
window, which costs only time.

| a sync of a 7B model in bfloat16 | before | now |
| --- | --- | --- |
| over the bus | 135 MB down and 270 up, pageable | the same, pinned |
| copied by rank 0 on the host | 405 MB | none |
| time with eight ranks, on paper | 23 ms | 2 ms, at 25 GB/s for each GPU |
| time with one GPU, on paper | 34 ms | 8 to 16 ms |

The copies block. A side stream would hide those 2 ms, or the single GPU's 8 to 16. It would need a
snapshot on the GPU, and a way for rank 0's sync thread to wait for other processes' events. That was
too much CUDA to write without a GPU.

## Two faults beside it

- **A join widened bfloat16 to float32 on the CPU,** which took 17 to 23 s for 7B and doubled the
  bytes. `copy_values` now changes a type only on the device, in both directions.
- **`outer_device` with several ranks** moved 1,017 MB a sync, where the host moves 405, and put the
  whole state on the first GPU. It was first refused, but that broke programs which had followed the
  manual, and it does save 27 GB of host memory. So it works, its parts pass through the ring, and the
  manual gives its cost. A window on that GPU through CUDA IPC would remove that cost.

## The host's time between steps

`benchmarks/adapter/torch_between.py` times rank 0 from the end of a backward pass to the next batch,
with Llama's 291 tensors made small. Plain FSDP2 clips, steps and loads. Each cell has three runs, on
32 quiet cores of an AMD EPYC, in milliseconds. One of the old runs with eight ranks timed out.

| | 2 ranks: plain, streaming | 8 ranks: plain, streaming |
| --- | --- | --- |
| before (485f73b7) | 26, 47; 21, 53; 27, 58 | 43, 82; 44, 85 |
| one norm, and six waits | 18, 29; 29, 41; 30, 33 | 36, 55; 47, 61; 34, 51 |

The norm is [taken once](placements.md). Work that concerns only a rank's own state is now an order,
which nobody answers: the optimizer's step, clearing the gradients, winding the schedule, the
sampler's state and the buffers. After those runs the merge became one too, and the ranks' reader got
a lasting poll. Their gain was not timed on quiet cores. Five waits are left: the two calls, the norm,
the copy and the batch. That left the host's time at about 1.45 times plain FSDP2's, against an aim of 1.1.

## The GPUs' idle time

Two percent of a 400 ms step is 8 ms. But `commit` reads the norm, to skip a step that is not finite
and to put its batch back, so the host cannot run ahead. The benchmark splits its time at the moments
when a GPU would hold it up. What comes before the first number is read hides behind the backward
pass, and 7.9 ms after the optimizer's launch hide behind that. The rest is idle time, and so are
2.7 ms on the bus. Those two constants are from data sheets. The limit is the bus's time and a few
launches, or about 1%.

A profile showed where the rest went. A third was DTensor's dispatch of the fused AdamW, which builds a
new description for each of 291 results. A tenth was checks and the norm, which came after the wait for the loss.

- **Adam steps the ranks' own rows.** During a step, the lists that Adam gathers are replaced with
  the local tensors, if all are placed alike. The state stays in DTensors, and the bits are the same.
  Other optimizers, compiled steps and float8 wrappers go the old way.
- **The norm is asked for before the loss is read,** with the checks of the gradients. That saves no
  work, and only hides it.
- **torchtitan's own clipping is left out.** It read the gradients twice and wrote them once for its
  log alone, which is 3.4 ms of a GPU on paper. Its host time was not measured.

These are three alternating runs each, on 32 quiet cores of an AMD EPYC, in milliseconds. Each is the
median of 30 steps with two ranks, and of 9 with eight, where 30 ran into a limit of 60 s.

| | plain, streaming | times as long | idle | of a step |
| --- | --- | --- | --- | --- |
| 2 ranks, before (d4a305bc) | 20, 32; 20, 26; 23, 36 | 1.59, 1.31, 1.54 | 31, 26, 34 | 6.4 to 8.5% |
| 2 ranks, now | 27, 25; 23, 20; 21, 21 | 0.91, 0.84, 1.01 | 18, 16, 16 | 3.9 to 4.5% |
| 8 ranks, before | 47, 52; 38, 45; 41, 46 | 1.09, 1.17, 1.15 | 51, 43, 45 | 10.7 to 12.8% |
| 8 ranks, now | 34, 35; 41, 39; 35, 35 | 1.02, 0.95, 1.00 | 29, 32, 28 | 7.0 to 8.0% |

For each change's own gain, the variants took turns from step to step within one run. These are
three such runs with two ranks, on three very busy cores, where plain FSDP2 took 30, 35 and 35 ms.

| | the host's time | idle |
| --- | --- | --- |
| neither | 39, 44, 44 | 37, 39, 41 |
| only Adam on the rows | 26, 32, 31 | 24, 29, 28 |
| only the norm first | 40, 45, 45 | 34, 36, 38 |
| both | 31, 34, 32 | 24, 23, 24 |
| both, and Adam's lists kept from step to step (a trial) | 26, 29, 26 | 20, 22, 19 |
| both, and the sync thread starts 15 ms later (a trial) | 24, 25, 25 | 18, 18, 18 |

With eight ranks on 11 very busy cores, the median idle times were 61, 46, 59, 42, 39 and 38 ms, in that order.

Neither trial was kept. The first skips Adam's own checks, and would be wrong after a reset of its
state. The second delays every sync, and much of its gain is from sharing three cores. A trace on
calmer cores gave them about 1.4 ms each.

## What stands in the way of 2%

The host's aim is met, and the GPUs' is missed. That trace, of two ranks, has 6.5 ms from the first read to
the optimizer's launch, of which about 1.5 are arithmetic that a GPU's host would not do. It has 6 ms
from the part's copy to the next batch, with three waits between the ranks. No single call in either
takes over 1.1 ms, so both trials together would reach about 3%. With eight ranks those two
stretches take 11 to 13 and 13 to 18 ms. They were not traced, but rank 0 has the same work there, and
each of its five waits is for the slowest of seven others. The norm could ride on the call, and the
batch's two waits could become one. The rest needs two changes that only
a GPU can check:

- **Launch the optimizer before the norm is read.** Fused optimizers can clip and skip on the device.
  That needs an all-reduce in `commit`, and hooks such as the experts' balancing would run in a skipped step.
- **Copy a part without waiting.** Each rank's stream could end its copy by writing a flag in the
  slot. The sync thread must then never wait for a stream that is stuck, and a model's buffers, which
  are read in each `commit`, would have to go the same way.
