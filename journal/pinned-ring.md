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
  whole state on the first GPU. It is refused. A window on that GPU through CUDA IPC would have kept
  it, for memory that few have.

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
the copy and the batch. The aim of 1.1 times plain FSDP2's time is missed: the quiet runs gave about
1.45. Six later runs with two ranks, on three cores of a busy host, gave 0.98 to 2.08, with a median of 1.18.

## What stands in the way of 2%

Two percent of a 400 ms step is 8 ms. But `commit` reads the norm, to skip a step that is not finite
and to put its batch back. So the host cannot run ahead, and the GPU idles for all of the host's time
but the optimizer's own kernels. PyTorch's fused AdamW takes about 40% of that time, under a profiler,
to dispatch 291 DTensors.

The first estimate added the host's extra time to the sync's, which gave 12%. That sum now gives about
5% for eight ranks. If plain FSDP2 hides all of its host time behind the backward pass, the loss is
nearer 12% now, and was 25%. The way on is to skip a bad step on the device, as fused optimizers can, and to read
the norm a step later. That changes when `commit` knows whether a batch was used.
