# A streaming join writes the model as its bytes arrive

## Problem

With 3B parameters on `full`, the last byte of a join came after 2.7 to 3.6 s, and `join` returned about a second later.
That second went to the model: each part was copied to a spare buffer and from there to the parameters, whose pages had yet
to be mapped. The joiner also hashed the state three times: each block as it arrived, each part where it lay, and each part
again in its first `commit`, to be sure that the model had been given sound weights.

## Decision

**The model is written during the pull.** A state may have `arrivals`, which a pull in parts asks for second destinations
and tells when a tensor is complete. `StreamingDiLoCo`'s keeps the set of parts in which the model equals the synced weights.

| the model | how a part reaches it |
| --- | --- |
| is on the CPU, in the state's type or in float32 from bfloat16 | The stream that has verified a block stores it twice, while it is in the cache. |
| is on a GPU, on several ranks, in another type or in another memory format | The joining thread copies the part once it is complete, while the others arrive. |

A sync that is replayed on a part writes that part again. Any new load, such as that of a part which the log contradicts, empties
the set. The scheme then writes whatever is not in the set, as it always did. So a case that nobody thought of costs only time.

**The library's own buffers are hashed once.** A part's root is made from the hashes with which its blocks were verified. A bit that
flips afterwards is found by the next pass that reads the part, as on any member, and it has not reached the model. A program's own
arrays are still hashed where they lie, since they may overlap or be replaced. So is a state that was uploaded to a GPU.

**`prepare` maps the outer state.** A donor says how many bytes the library allocates for it, and the adapter later takes its parts from that
memory. Going by the whole state's size would double the memory of a program that brings its own arrays. The pages are marked with
`MADV_FREE`, so a joiner that keeps its state on a GPU loses nothing but some idle processor time.

## Figures

Seconds for all of `join`, by `python -m benchmarks.real`, in three runs each on 32 cores of an AMD EPYC virtual machine. They predate the
fixed-rate codec, so nearly every byte went on the wire. The host took cores away during the third runs.

| 3B on `full`, tuned; plain TCP takes 1.70 to 1.90 | `join` | after the last byte | joiner's core-s/GB |
| --- | --- | --- | --- |
| before (f1d404f7; the first run passed its limit of 100 s) | 4.74, 3.56 | 1.15, 0.91 | 2.66, 2.33 |
| the model written by the streams, and one hash | 2.89, 2.70, 3.16 | 0.08 to 0.09 | 2.16, 1.95, 1.91 |
| and 16 threads that map memory from the first description on | 2.61, 2.68, 3.35 | 0.07 to 0.09 | 1.99, 1.95, 2.01 |
| and 16 more from the call of `join` on | 3.02, 2.88, 3.35 | 0.17 to 0.21 | 2.15, 2.01, 2.02 |

| 6.7B on loopback; plain TCP takes 1.71 to 1.89 | `join` |
| --- | --- |
| without `prepare`, on one PyTorch thread | 3.09, 2.87, 3.13 |
| 2 s after `prepare`, on four | 2.86, 2.70, 2.80 |

The two changes of the second row were not timed apart. Writing the model accounts for the time after the last byte.

### Variants

One run each with the codec, of 3B on loopback, where plain TCP takes 0.87 to 0.89 s for the 12.4 GB. The LoRA's state is 6.2 GB.

| option | `join` | joiner's core-s/GB | until its work is seen to count | usual step | training lost |
| --- | --- | --- | --- | --- | --- |
| none | 1.43 | 1.41 | 1.05 | 0.43 | 0.06 |
| `--threads 1` | 1.29 | 1.32 | 1.24 | 0.42 | 0.16 |
| `--parts 25` | 1.35 | 1.32 | 2.46 | 0.43 | 0 |
| `--bits 2` | 1.33 | 1.36 | 0.90 | 0.43 | 0.08 |
| `--dtype float32` | 1.45 | 1.58 | 1.09 | 0.43 | 0.14 |
| `--lora` | 0.72 | 1.23 | 1.00 | 0.42 | 0.03 |
| `--ranks 4 --threads 1` | 1.80 | 1.56 | 1.18 | 0.42 | 0.15 |

With four ranks, the joining thread hands the parts over one at a time, and was 0.19 s behind at the last byte. [That has since been changed](timeline-of-a-join.md#changes).

### Where a donor's trainer loses time

Timers in those runs showed that it never waited for a sync. Of a usual `commit` of 22 to 34 ms, the stand-in optimizer took 12 to 24.
Copying a part out took 2 to 4 ms and adding a shift 4 to 7, with 100 parts. During a join these same passes are slower, since the donor
and the joiner share the machine's cores and memory. On `dense`, which leaves cores idle, the donors' commits took no longer than usual.
On `full` before the codec, where four workers and the emulated links used every core, a donor lost 0.7 to 1.2 s.

## What failed, and wrong guesses

- **Mapping during the pull.** We expected the cores to be idle during the handshakes and slow start. But the first description comes after
  50 ms, and from then on every core is busy, so the threads only moved the work. Both versions were taken out. A state that every step
  rewrites has no earlier moment, since the program allocates it. It gets huge pages, and nothing more.
- **A failed join left a model of two runs' weights**, from which `found` then started a run. An independent test, by a model, found it.
  `found` now refuses such a model. A model that has been in a run is not written early at all.
- Mirrors for other ranks would have to lie in shared memory, whose first touch costs over ten times as much as that of private huge
  pages. So a part goes through one small window, with a native copy on each side.
