# A sync in native passes

With the tensor code, a hundredth of Llama 7B took 0.7 to 0.9 s of one core to sync, where a step allows 0.4. `torchrun` gives a process one thread.
The self-check would have added three hashes of the part, and a worker with no model could not run `apply` without PyTorch.

A sync must move about 2 GB: 270 MB to copy the live weights, 306 to offer, 882 to step and 540 to add the shift. One core here copies
at 30 GB/s, so that is about 67 ms.

## Result

`python benchmarks/group/sync.py`, on one core of a shared Zen 5 virtual machine. These are milliseconds, as medians of five runs in turn.

| | copy | offer | step and shift | add | all (range) |
| --- | --- | --- | --- | --- | --- |
| tensor code, which hashes nothing | 12 | 162 | 164 | 376 | 712 (649 to 825) |
| **AVX-512** | 8 | 14 | 30 | 12 | **65** (60 to 69) |
| AVX2 | 8 | 20 | 52 | 13 | 94 (91 to 95) |
| portable | 8 | 59 | 156 | 36 | 261 (255 to 265) |

In a lone worker's real `commit`, with the trainer and its sidecar on one core, a sync of that size took 162 to 180 ms against 884 to 1,061 at 3bb0b7c
(medians of three runs in turn). Of that, the trainer's process used 77 to 127 ms, and the rest is the group's handling of the offer.

Each ingredient's own gain was measured by building the AVX-512 variant without it. These are medians of seven, and the noise is about 2 ms.
The first two come from the table above. The others are of an earlier build, which took 73 ms: its offer also summed the squares of all values.
The verdict on an offer needs only those of the scales.

| ingredient | ms saved |
| --- | --- |
| A native sum of bfloat16 and float32, in place of PyTorch's `add_` | 364 |
| One pass for the offer, and one for the step with its shift, in place of some thirty tensor operations | 282 |
| Fetching 96 KiB ahead. The hash reads a block first, and would otherwise wait for memory with nothing else to do. | 21 |
| Hashing inside the passes, for 11 ms. Passes of their own take 30. | 19 |
| Working out a row's codes four rows after its scale. Each row was one long chain of dependent instructions. | 7 |
| Writing the shift past the cache | 5 |
| Copying a bfloat16 model as it is, and not as float32. From a GPU that also halves the bytes on the bus. | 4 |

## Choices

**One source.** The arithmetic is written once on the compiler's vector types, and each processor adds nine small functions, such as a load that
widens. A first sketch in plain loops took 114 ms on another machine and needed no intrinsics, but its speed rested on what one compiler would vectorize.
GCC 12 and Clang 23 both pass the tests. No ARM processor has run them.

**The shift is kept, in float32.** Adding it to the live weights in the step's own pass would save 540 MB of traffic. But a program may use its model
between two commits, so only `commit` may touch it. The copy that the offer is made from lies in the memory that later takes the shift.

**A pass returns hashes, and does not compare them.** The seals hold the one record of what is right. A step whose input turns out to be damaged
runs to its end, so that the part is of one step and differs from the group's in one value. It hands out no shift, and the part stays marked
until it has been fetched again. Stopping at the bad block would have left a lone worker with half of a part stepped.

**A block can hold both weights and momentum**, since a part's length is arbitrary. Such a block, and any that two threads share, is hashed
before the threads start and after they end.

**The same bits.** The build forbids fused multiply-add. Each pass sets the default floating-point environment, since `torch.set_flush_denormal`
changes its thread's. The passes store one kind of NaN, because the payload that an operation passes on depends on the order of its operands.
PyTorch's own NaNs differ within one tensor, so the tests ask only that they are in the same places.

The limit on an offer's scales is the bfloat16 just under 1e18, and not 1e18 itself, since PyTorch rounds the constant before it compares.

## The state without PyTorch

`outer/state.py` holds the parts as plain arrays, and has the whole of `apply`, the dealing of batches included. The adapter's subclass adds tensors
over the same memory, the offers, and the tensor code for a device. The arrays are in private pages: shared memory gets no huge pages on a stock
host, and its first touch cost 12 times as much.

`apply` used to read one thing from the model, its embeddings' padding rows. The group now publishes the founder's, which also
[mended a bug](bugs/other-padding-rows-stop-a-pair.md).

## The result

At 7B, a hundredth of the model takes 129 to 133 ms of one core to sync with AVX2, and 325 ms without. That includes its hashes, and
adding the result to a model on the CPU (`python benchmarks/group/sync.py`, the medians of three runs on an idle Zen 3). It uses AVX-512 where the processor has it. A sync uses up to eight cores, whatever PyTorch's threads are.
