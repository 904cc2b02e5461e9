# The PyTorch adapter

## One call in the loop

Wrapping the optimizer would leave a loop almost unchanged, but a joiner replays steps without the
loop. Whatever the loop does to the state between two steps (clipping, the scheduler, the scaler) would
be missed. So `commit` owns all of it, and the rest goes in `after_step`.

The likely mistake is then a line left in the loop. Tensors' version counters catch in-place changes, but
fused AdamW does not bump them, so a step hook refuses a stray `optimizer.step()` as well. BatchNorm does
not bump its running mean's either, so buffers cannot be copied only when they change: they are copied at
every step, and limited to 16 MiB.

Those checks and the capture take 0.2 ms of an 88 ms step on a small transformer, 0.4 of 2,182 on
distilgpt2, and 8 of 611 with 20,000 tensors. Whole steps against a loop written by hand on the core were
within the machine's noise: +5.0, +4.3 and -0.2% on the small model, and +30 and -17% with 20,000 tensors.

## What it adds to a join

`python benchmarks/adapter/torch_join.py`: one resting donor on loopback, medians of five or nine, on a machine
that was not idle. The plain arrays are already in memory, and the optimizer is empty.

| ms | transfer, plain | adapter | join, plain | adapter | |
| --- | --- | --- | --- | --- | --- |
| small, 10 MB | 46 | 52 | 221 | 242 | +9% |
| distilgpt2, 983 MB | 159 | 212 | 213 | 233 | +9% |
| ... optimizer's memory already there | 124 | 145 | 203 | 209 | +3% |
| 20,000 tensors, 303 MB | 279 | 407 | 358 | 573 | +60% |

The aim was 15%, and the last row misses it. Each question put to a tensor costs about 0.3 microseconds,
a dozen are needed, and the donor, the load and the check after it each ask them. 15,000 tensors must be
allocated too. The core's tree of arrays remembers its answers between steps. Doing so here was not
tried: remembered views would keep replaced optimizer tensors alive.

Two things did help there. A dict for each parameter made 1.16 MB of encoded values, and describing each
run of one form once makes 59 KB; the load went from about 950 ms to 260, and its finish from 750 to 46.
And a full garbage collection takes about 400 ms with PyTorch imported, so one is put off until `join` has
returned. That moves the cost and does not remove it.

## Fresh memory

An empty optimizer's pages are first touched by the receiving threads. Pulling 650 MB on loopback:

| into | ms |
| --- | --- |
| memory already touched | 187 to 199 |
| `torch.empty` | 325 to 369 |
| huge pages | 505 to 737 |
| huge pages, faulted in by 8 other threads | 810 to 1,096 |
| small pages, faulted in by 8 other threads | 168 to 211 |

Huge pages were the first version, on the belief that they are always cheaper. On this virtual machine
they were not, and distilgpt2's join took 74% longer than the plain one. The last row looked like the
answer (commit fae458a), and lost on real links: a heal on `mixed` took 340 ms, and 740 to 1,000 when the
faulting began after the last allocation, against 163 with none. The probable cause is that populating
holds the lock that each new stream's thread needs for its stack. `torch.empty` stayed.

## GPU state

[A later design](state-on-a-gpu.md) has replaced this one.

An export of 24 GB outlasts a step, and a copy on the device should not. Copying at every pin would take
the memory even when the export ends in time, so the copy is made only when `apply` would otherwise wait,
on the training thread, and the export goes on from it. That needed one optional method in the core.

It has run once, at commit 6e09642, on an H200 in a virtual machine with 16 cores (PyTorch 2.11, CUDA
13.0). `tests/torch` passed unchanged: 116 tests, with torchft's skipped. **The 50 ms aim was missed.**
`python benchmarks/adapter/torch_gpu.py`, one run of each, with both workers on the one GPU:

| state | join, s | pinned, pulled, verified at, s | donor's pause, ms | its median and longest commit, ms |
| --- | --- | --- | --- | --- |
| 2 GB | 4.03 | 0.82, 2.75, 3.70 | 39 | 5, 81 |
| 24 GB | 25.33 | 2.19, 18.10, 22.02 | 3,081 | 7, 3,055 |

The copy itself is not the cost. In a process with nothing else to do, 24 GB in 600 tensors was detached
in 22 to 25 ms and then exported in 1.5 to 2.1 s, three times over. The longest commit is nearly the whole
pause, so it was one wait, about as long as an export and its hashing.

The first suspects were an unfair lock, the address space's lock, and two workers sharing one device. The
likely cause was found later, without a GPU. A capture referred to itself through a closure, so each
device copy lived until a full garbage collection, and copies were also made for reads that only sized a
snapshot slot. A few of those fill the device, `detach` finds no room, and the step waits for the whole
export. The cycle is gone, and sizing makes no copy; CPU tests cover both.

**None of that has run on a GPU**, so the table stands as the last measurement. Nor have the lock around
the pool of bounce buffers, `record_stream` during an export, or the placing of strided and nested
optimizer state on a device. `tests/torch/test_cuda.py` has tests for the freed copy and for the placing.

## torchft

torchft names one source and gives the transport no peers, so the user lists them, and every replica
offers its state from `metadata()` until `disallow_checkpoint()`. A vote would be wrong here: at step 0
the replicas differ by design, and BatchNorm buffers always do. So torchft's source is the authority.

`python -m benchmarks.comparison.torch_transport`: 300 MB, median of three, torchft at its best setting and from the
best donor. Only Swarmfill encrypts and verifies.

| ms | mixed | far | long |
| --- | --- | --- | --- |
| Swarmfill | 186 | 612 | 3,657 |
| torchft | 356 | 1,167 | 8,055 |

torchft's best single run on `far` was 937. An earlier state of the transfer layer took 3,106 on `long`.
