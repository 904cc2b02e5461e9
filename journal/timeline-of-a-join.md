# Where the time of the real job's join goes

Figures are from `python -m benchmarks.real` on 32 virtual cores of a Zen 3, which hold all the workers and the emulated links.
Each is of one run unless several are given. Runs in which the host kept the cores waiting for minutes are left out: two of those took 19 and 28 s on `full`.

## The cold join was the host's

The first join on a fresh machine took 7.1 s where later ones took 2.2, and plain TCP seemed not to suffer. Such a virtual machine gets each page from its host at
the first touch, and some give it back seconds after it is freed. On a Zen 5 that does so:

| 4 GB are touched | GB/s on 4 threads | on 32 threads, on the same 4 cores |
| --- | --- | --- |
| after 8 s or more | 1.2 | 2.2 |
| 3 s after they were freed | 2.8 | 3.2 |
| at once | 74 | 62 |

Half of all samples in a slow join were in the kernel's clearing of pages. Plain TCP ran afterwards, four times, in the memory that the join had just freed, so the
comparison was unfair. The benchmark now has the host supply the memory before either clock starts, and reports the rate. `--cold` leaves that out for both.
Nothing in a join can make the host faster, and a joiner with its model on the CPU touches half as much again as plain TCP does. On such machines, call `prepare` early.

## The timeline

| seconds from building the adapter | 3B on `full`, tuned, at 3076adf with eight copying threads | 6.7B on loopback, at 537a050 |
| --- | --- | --- |
| the adapter is built | 0.02 | 0.03 |
| the first description has come | 0.07 | 0.06 |
| 1% of the bytes | 0.16 | 0.19 |
| 10% | 0.42 | 0.50 |
| 90% | 1.90 | 2.75 |
| the last byte | 2.13 | 3.02 |
| verified | 2.15 | 3.02 |
| `join` returns | 2.32 | 3.11 |
| plain TCP | 1.73 | 1.75 |

So even with nothing before the first byte or after the last, neither would meet its target. On `full` the pull runs at 6.7 GB/s from 0.4 s on, before the farthest link is up to speed,
because the machine is the limit. [Another entry](joins-bound-by-cores.md) is about that.

- **Before the first byte** are a dozen steps of 5 to 20 ms each. The largest are building the adapter, checking the credentials, and listing where each block goes. We left them.
- **After the last byte,** admission takes one round trip to the voters, 4 to 35 ms. It took 70 to 160 ms in some runs. By our reading a sync is then just ahead of it in the log, and the joiner
  must fetch and apply that first. Its first batch would need that anyway.
- **After `join`,** the next step of the group brings the joiner's batches, and its work counts in the one after. That was the second sync in ten of twelve runs, and the third in two.
  Earlier figures were a step too long, since the benchmark saw it only at the following `commit`.

## Changes

| cause | change | its own gain |
| --- | --- | --- |
| With four ranks, rank 0 copied each part to the shared window, and then waited while all ranks wrote their rows. At 15 ms a part that took as long as the pull, and held up the replay. | The window has two halves, so rank 0 fills one while the others read the other. The streams write its own rows. | From the last byte to the return: 0.33 s before, and 0.15 and 0.09 after. |
| Once a round, the trainer read the whole model for NaN. | Each offer checks its own part already, so the model is read only after a bad offer or gradient. | That read took 0.1 s for a billion parameters on one thread of a Zen 5, or 7 ms a step at 6.7B. |

## What is left of the cost to the group

A step of 0.4 s takes 0.428 at 3B and 0.439 at 6.7B. The stand-in optimizer takes 16 or 17 ms of that. At 6.7B the library takes 7 ms to copy a part out and 11 ms to add a shift,
which is 40 to 50 GB/s. Only `commit` may touch the model, so neither can move to another thread.

A join cost a donor 0.35 to 0.39 s, over half of it in the stand-in optimizer. Its commits' time was in these same passes, which take two or three times as long while the one machine is saturated.
On `eighth`, which leaves half of the cores idle, it cost 0.08 s.

## What did not help

**Mapping the joiner's memory on idle-class threads,** from the call on. An [earlier try](a-join-in-one-pass.md) came before the codec, and we guessed that noise had hidden its gain. These are standbys' pulls, two of each, on a somewhat busy host:

| 3B | 1% of the bytes | the end |
| --- | --- | --- |
| `full` | 0.20, 0.15 | 2.09, 2.36 |
| with 16 such threads | 0.35, 0.34 | 2.29, 2.34 |
| with 32 | 0.48, 0.44 | 2.15, 2.28 |
| with 16 at the usual priority | 0.34, 0.41 | 2.50, 2.46 |
| loopback | 0.13, 0.10 | 1.34, 1.38 |
| with 16 | 0.31, 0.36 | 1.29, 1.37 |

The pull is faster afterwards, and starts later by as much. With 28 streams on loopback in place of 16 it took 1.36 s, which is no gain either.

**Reading a checkpoint ahead on four threads** for its checksum took 0.38 s for 2 GB, against 0.15 on one.

## Not traced

One of about fifteen joins on loopback stood still for 0.4 s before its tenth percent. With `--parts 5` the first byte came after 0.4 s, probably since a part is then larger than the donor's pool.
