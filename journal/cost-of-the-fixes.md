# What the fixes cost a join and a step

Each entry in [bugs/](bugs/README.md) says what its fix cost in availability, format or protocol. This one has their sum in time, for a
join of 300 MB. The command was `python benchmarks/join/joins.py scenarios/mixed.json scenarios/far.json`, with the lab's own trainer on
stock hosts, on an otherwise idle virtual machine with 32 cores of an AMD EPYC. The two commits ran in turn, three times each.

| ms, in each of three runs | 028297a | 7fe8f49 |
| --- | --- | --- |
| p95 join | 817, 758, 818 | 831, 827, 832 |
| median join | 793, 747, 818 | 778, 799, 782 |
| the group's longest step | 496, 460, 525 | 521, 514, 498 |

The p95 is 14 ms higher at the median, and higher in every run. The median and the longest step are within the earlier range. A
step with nobody joining, large states and PyTorch were not timed.

The same command ran again after the later fixes. Its host was busy during the first pair, whose processors waited 40 s in all.

| ms, in each of three runs | 028297a | fc6afb1 |
| --- | --- | --- |
| p95 join | 1,170, 832, 883 | 1,079, 803, 767 |
| the group's longest step, in `far.json` | 560, 450, 535 | 731, 477, 437 |

No cost to a join shows above that noise.

A third comparison added a step with nobody joining: `python -m benchmarks.group.audits --gb 0.3 --steps 150 --step-ms 100`, whose three
trainers wait for 100 ms in each step. The processors waited 54 s in all during the second run of 591126c, and up to 17 s in the others.

| ms, in each of three runs | 028297a | 591126c |
| --- | --- | --- |
| p95 join | 750, 842, 866 | 798, 981, 751 |
| the group's longest step, in `far.json` | 465, 497, 529 | 445, 746, 459 |
| median step with nobody joining | 106.7, 107.6, 107.4 | 108.6, 107.7, 107.4 |
| ... p99 | 113.8, 112.7, 116.9 | 113.7, 112.5, 112.1 |

Neither shows a cost above the noise. Large states and PyTorch were not compared.

The last comparison ran the same two commands, and the processors waited under 2 s in each run.

| ms, in each of three runs | 028297a | f93e610 |
| --- | --- | --- |
| p95 join | 734, 761, 793 | 763, 779, 776 |
| the group's longest step, in `far.json` | 442, 422, 501 | 466, 440, 453 |
| median step with nobody joining | 107.6, 107.0, 107.8 | 107.8, 107.2, 107.8 |
| ... p99 | 114.9, 112.8, 113.0 | 112.4, 113.4, 112.8 |

The p95 join is 15 ms higher at the median, which is within the earlier release's range. A step costs the same.

## A join from far donors is about 95 ms slower than at 3bb0b7c

This is open, and its cause is not proven. The figures are from `python benchmarks/join/joins.py --brief scenarios/far.json` on the idle machine, after the seals and the versions were added.

| ms, in each of three runs | 3bb0b7c | with seals and versions |
| --- | --- | --- |
| median join | 698, 712, 682 | 795, 797, 774 |

The transfer rose from about 620 to about 715 ms. `mixed.json` was no slower, and nor was either scenario with `"parts": false`. In `mixed.json` the training lost to a join rose from 1-11 ms to 14-128 ms.

The first guess was one more round trip, and two models speak against it. The simulator gave the same times at both commits for ten joins from six donors in another region, with a cheap hash and with a dear one.
So did the planner on the modelled links of `far.json` (`tests/transfer/links.py`), at 20 phases of a step. Neither model shares out processors, and neither runs the real sockets or the keeper's threads.

The search on real processes had 8 cores of a machine at a load of 40 to 140, where a join took 1.3 to 2 s at both commits. So it could count work, but not see 95 ms. The sidecars used about the same processor time,
and a joiner's trainer imported nothing during its join. A sidecar's first imports take 12 ms more, which a join without parts would pay too.

The best suspect is the [seal](logged-roots.md). It is meant for small states, but the test is whether one hash takes 1% of a step, which is 4 ms here, and eight threads hashed 300 MB in 4.7 ms even on the busy machine.
The step's length in that test also rises at once after one long step, as a join may cause. A sealed member hashes its state three times in a step, and serves nothing during the first of them. The lab's members all do so at once, on one machine.

- On the busy machine, 4 and 7 of 215 steps were sealed in two runs. The share on an idle one was not counted.
- With sealing forced at every step, the median transfer took 1,651 ms and a join cost the group 866 ms. At 3bb0b7c, with an audit forced at every step, they were 1,336 and 299 ms. That is one run of each, short of cores.
- With sealing turned off, the busy machine showed no difference above its noise.

Nothing was changed, since a state that is not sealed has less protection from a flipped bit. The next step is to run `far.json` on an idle machine with `SEAL_SHARE` at 0. If that removes the gap, the test for a seal
should count the processor time of all the hash's threads, and use the usual step's length.

**The seal is not the cause.** On an idle machine, 4f274c5 ran in turn with a copy that never seals. The median joins of `far.json` were
798, 730, 774 and 739 ms with the seal, and 753, 811, 742 and 712 ms without. So the gap to 3bb0b7c is between 20 and 110 ms, and its cause is open.

## The real job, after versions, logged roots and the native passes

A Llama-shaped model of 6.7B (27 GB of state) joined one donor over loopback, under `StreamingDiLoCo` with a `Sampler` and the
defaults. The trainer slept through steps of 0.4 s, and the clock ran from building the adapter. The machines were idle ones of 32
AMD EPYC cores, and each pair of commits ran in turn. The first run on a fresh machine also pays for memory that the host has
yet to map, which each time fell on the older commit.

| seconds, in three runs | join | until its work counted | usual step | training lost |
| --- | --- | --- | --- | --- |
| 028297a | 23.0, 6.5, 6.7 | 25.0, 8.6, 8.8 | 0.76, 0.58, 0.59 | 5.6, 1.3, 0.7 |
| a07f3c3, beside it | 7.5, 8.6, 7.9 | 11.5, 14.7, 12.3 | 0.44, 0.44, 0.43 | 0.4, 0.7, 0.5 |
| 3bb0b7c | 36.0, 16.9, 14.4 | 49.8, 23.5, 20.5 | 0.97, 0.83, 0.84 | 10.0, 3.9, 4.1 |
| cf18f49, beside it | 4.6, 4.8, 4.8 | 6.0, 6.1, 6.2 | 0.43, 0.43, 0.43 | 0.6, 0.5, 0.6 |

The transfer took about 3 s at both a07f3c3 and cf18f49. Sampling the joiner's stack at a07f3c3 showed the rest of the join in
writing the live weights, where each part was first cloned into new memory. One reused buffer replaced the clones, and a joiner
[catches up with missed syncs](bugs/joiner-chases-missed-syncs.md) faster. Those two were not timed apart at this size.
