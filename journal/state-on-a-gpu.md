# State on a GPU, on the rolling join

A state on a GPU was copied whole to the host, hashed there, and joined as one part. Every audit made that copy too. On one H200
at 5155921, 24 GB joined in 25 s and the donor paused for 3.1 s ([the adapter](torch-adapter.md#gpu-state)). The aims were 3 s, 50 ms, 2 GB more
on the host, a tenth of the state more on the device, and a step within 2% of plain PyTorch's.

**No GPU could be had, so none of the aims has been measured.** `make gpu` measures them all.

## The limits, for 24 GB

| what | rate | time | from |
| --- | --- | --- | --- |
| reading the device's memory once | about 4 TB/s | 6 ms | the H200's 4.8 TB/s, less a sixth |
| the kernel's arithmetic: about 2.6 instructions a byte | 6 TB/s | 4 ms | its machine code, on 132 x 64 integer lanes at 2 GHz |
| PCIe 5 x16, each way | about 50 GB/s | 0.5 s | 63 GB/s before headers |
| AES-GCM, one core at each end | 18 GB/s | 1.3 s | [the cipher](cipher.md) |
| a whole pull over loopback, both ends on 16 cores | 12 GB/s | 2 s | 8 GB in 0.66 s, host to host |

So a join is bound by the streams, as on a CPU, provided that the bus works at the same time. Hashing through the bus would cost 0.5 s or more
each time, and a join hashes at least twice at each end. That is ten times the pause that is allowed, so the hash has to run on the device.

## The seam

A capture or a load may have a `store`, which hashes, reads and writes ranges of tensors laid end to end. Host buffers are one such store.
Donors, witnesses, the joiner's check, audits, a repair's backup and `restore` all use it. `detach`, and the keeper's rules for it, are gone.

The host's path is no slower. Pulling 600 MB in 600 tensors took medians of 160 to 182 ms before (a6a87f5) and 156 to 195 after (c59678b), in seven
pairs of runs. Whichever ran second in a pair was usually the slower. Hashing it took 7.4 to 9.7 ms, and 7.7 to 9.5.

## How blocks get to the device

They arrive on native threads, 64 KiB at a time, interleaved from many streams. Only the last option was built.

| option | why not, or why |
| --- | --- |
| One copy to the device for each block | 370,000 calls under the driver's lock, and CUDA inside the native module |
| A ring of blocks in order of arrival | Neighbors are rarely adjacent, so it needs a second kernel to scatter them, and a buffer on the device. |
| Map the whole state, and give back pages once uploaded | Every page is faulted in, which ran at 0.5 GB/s on our virtual machines. Nothing would bound it. |
| A buffer for each shard, uploaded when whole | Stalled donors could hold every buffer. Blocks that are kept leave holes. |
| **A write-behind cache of 4 MiB lines** | Plain copies, for any device. Half of the lines at most stay open, so a stalled donor holds nothing up. |

A stream waits for a line *before* it claims its block. Emptying a shard waits for claimed blocks while it holds the GIL, which the uploader needs.

A donor's shards go through two pinned buffers, and the existing scan copies and hashes them into the pool. Pinning the pool itself would save that copy, but
the pool gives pages back as it shrinks. A twelfth of 24 GB is already the 2 GB that were allowed, so a device's pool is usually half of that.
It still grows to a twelfth for a checkpoint, or sixteen donors could not hold one without stopping the training.

## The kernel

Another hash would have been easier, but workers on GPUs and CPUs must compare roots, and checkpoints hold them. XXH3's loop over 1 KiB is serial, and
24 GB has 370,000 blocks, so four threads take one block.

- **Any address.** AdamW's four-byte step counts lie between its moments, and spots begin at any byte. Each word is made from two aligned loads. Copying
  everything to an aligned buffer first would have tripled the traffic.
- **Blocks that span tensors** are put together with `torch.cat`. There is about one for each tensor. Blocks under 241 bytes take other branches of XXH3, and go to the host.
- **Layout.** The first version loaded a tile of stripe x block x accumulator, and Triton spread the *stripes* over the threads: 264 shuffles and 182 registers.
  With one flat axis there are none in the loop, and 72 registers. That was read from the machine code, which Triton 3.6 and 3.9 emit without a GPU.
  The interpreter pays for each operation, so tests of whole blocks take 16 stripes at a time.

Planning a hash of 24 GB in 600 tensors takes about 30 ms of Python, and a spot 5 ms, with the kernel and the copies stubbed out. So Python, not the kernel, bounds both.
A scan looks whether it was cancelled after each 256 stretches, so that a step does not wait for all of that.

## The host's share, at full size

`benchmarks/adapter/torch_gpu_host.py` joins 24 GB of zeros through a device whose copies and kernel do nothing. Both workers were on one virtual machine of 8 cores.

| | six joins, in two runs | six earlier ones, at 7703d65 |
| --- | --- | --- |
| the join, s | 3.9 to 4.7 | 4.3 to 5.5 |
| the donor's longest pause for a join, ms | 35, 36 | 48, 56 |
| more host memory for each worker, GB | 1.42 to 1.45 | 1.1, without the pinned buffers' 0.33 |

Under 80 ms of each join lay outside the pull. So the memory's aim has room, and the pause's has little. The 3 s will take more than 8 cores for both ends,
or a host for each. What the kernel and the smaller pool gain by themselves is unmeasured: `--no-kernel` and `--budget-bytes` are there for that.

The first such run found a fault that no small test could. A pool has addresses for twice the state, and Linux refused to map 48 GB on a host of 32, though none
of it would be touched. A state on the CPU had hidden that, since its host is usually larger. The mapping now reserves nothing.

## Updates

`Quantized` already worked on the device. A dense mean is now divided there. Its partial form, for a rolling join, had never written to the device.
Streaming DiLoCo's rule needed no change to give the same bits, since its dither repeats every 65,536 values and so does not depend on the pieces' size.
`outer_device` is off by default: it takes 4 bytes a parameter, and a program that fits today could run out of memory.

## Testing without a GPU

CPU tensors that are only called a device's would hide a missing `.to`, or a read through the host's pointers. PyTorch lets Python define a device, so
`tests/device/stand_in.py` is one: its addresses have bit 60 set, it refuses mixed operands, and its copies wait for a mark. The GPU's tests run on it unchanged.

It cannot show a race between CUDA streams, or any speed. And it is about ten times slower than the CPU, so its joiner's replay did not gain on a CPU founder, and was
rightly refused. A fixed rest between the founder's steps still failed twice in 18 runs on shared cores. The founder now waits for the joiner's step.
