# A crowd on too few cores

## The problem

25 generated joins at once, in four regions, took 5 to 6 s and stalled the group for 3 to 4 s. Their links
allow 0.1 s each. A profile first seemed to show 12 busy cores of 32, and we looked for a lock. The sampler
was missing half of the time in this virtual machine: `/proc/stat` showed no idle core, and 400,000 context
switches a second. About 165 core-seconds went into 7.5 GB, whose bytes cost 15.

The same cost shows between real machines. Of 160 with 2 cores each, the slowest joiners of every run were
those with only far donors. They opened 700 to 1,050 streams, and spent 2 to 3.3 s of CPU on them.

## What we tried

One seed, one run each, with other work on 6 of the cores unless it says idle.

| | last join, s | longest step, s |
| --- | ---: | ---: |
| As it was | 5.8, 6.2 | 3.8, 4.1 |
| By hand: no packing, slow ticks, and 2 to 16 streams to 2, 3 or 10 donors | 2.7, 2.8, 2.9 | 1.9 to 2.1 |
| ... with the streams' threads at nice 12 or 19, batch or idle class | 3.4, 4.1 | 1.8, 1.7 |
| Donors count their joiners, and each opens streams in inverse proportion to the square of that | 3.6 to 3.8 | 1.8 to 2.1 |
| ... and sidecars at nice -10 or -19 | 3.7, 3.4 | 1.7, 1.2 |
| ... and 8 of the lab's lanes, not 24 | 4.2 | 0.8 |
| ... idle, with sidecars at nice -10 | 3.4 | 1.2 to 1.7 |
| A joiner that finds its machine overloaded assumes a crowd; bundles of 4 MiB; idle | 2.4 | 0.74 |
| ... and starts on its two nearest donors; three seeds | 2.1, 2.1, 2.1 | 0.57, 0.76, 0.54 |

Priorities did little. Each sidecar's loop had more work than its share of a core, so it never slept, and
nothing that favors a waking thread could help it. The work had to go.

The donors' count came too late. A far stream is dialled one round trip after the start, when only the
near donors have answered, and they have seen only their own region's joiners. Half of the joiners believed
that they were alone or in a pair. The machine's run queue is known at once, and it says just what matters:
when cores are the limit, more streams and more donors only add work. A worker samples it only until it has
many streams of its own, since they fill the queue too.

A wrong reading must cost little. So it drops no donor if a donor says that the joiner is alone, none for a
state of over 1 GiB, and none after 2 s.

On the 160 machines, a cap of 64 streams for each core took the p95 of 25 joins at once from 2.3 and 2.8 s
to 1.8 s, and that of 25 replacements from 4.0 to 2.25 s. 24 for each core was no better.

## The size of a bundle

A bundle costs a dozen turns of Python in three processes. 300 MB makes 156 bundles of at least 1 MiB, or 57
of at least 4 MiB.

| on an idle machine | 1 MiB | 4 MiB (374ce99) |
| --- | --- | --- |
| last of 25 at once, two fresh seeds | 3.19, 2.63 s | 2.34, 2.46 s |
| single generated joins, median of ten, two fresh seeds | 473, 466 ms | 506, 503 ms |
| `far`, three transfers each | 617 to 703 ms | 660 to 858 ms |

A far donor in slow start must be given at least one bundle, and a large one becomes the tail. The single join is
the number that matters most, so 6e07f3e went back to 1 MiB.

A third way, large bundles with a last quarter of small ones, was no better than 4 MiB on `far` (0.66 to
0.84 s), and worse in the burst (2.3 and 2.7 s). It was not kept.

## What still limits it

A burst on one machine is bound by cores. In a profile of a 2.9 s burst, the bytes took 15 core-seconds,
the lab's wires 10, starting 25 sidecars 8, the joiners' and donors' loops 17, and the trainers 4.
