# What the changes since 81ce9419 cost

**Training is slower just after a start on very unequal links.** [The last series](#after-the-fixes) did not confirm a loss beside machines that stay starved. Training is faster beside bursts that wander, and a crowd's state crosses its link half as often. Joins and small sums take about as long as before.
[The manual](../docs/benchmarks.md) has the commands and the main figures. This entry has the rest.

## Method

Each series had a fresh virtual machine with 32 AMD EPYC cores, on which 81ce9419 and the later commit ran in turn, three times each. Each ran its own benchmarks.
A star marks a run in which the host withheld over a tenth of the processors' time, and no conclusion rests on it. That share is known only for a round's benchmarks together.

| series | later commit | withheld from 81ce9419, % | ... from the later commit |
| --- | --- | --- | --- |
| 1: the real job, 300 MB joins, sums | 44de0aa9 | 4, 0.4, 0.3 | 0.8, 1, 0.3 |
| 2: starved machines, 40 joiners, unequal links, light workers | 44de0aa9 | 12\*, 8, 0.2 | 2, 4, 0.1 |
| 3: unequal links with logs, light workers, prepared joins | bcb64926 | 9, 19\*, 14\* | 1, 17\*, 13\* |

## The real job

A step is no slower. The constructor and `join` take about 60 ms longer, probably because a joiner [asks its neighbors anew](after-the-admission.md#the-45-ms-that-join-had-gained).
Work counts 1.18, 1.62 and 1.07 s after the admission, against 1.23, 1.13 and 1.03, so nothing was taken back. The slow run needed three syncs. The old benchmark can also [take a skipped update for one that counted](after-the-admission.md).
The donor lost 0.42 to 0.48 s, against 0.17 to 0.36. Without the stand-in optimizer that is 0.18 to 0.21, against 0.08 to 0.16. The old code's usual step was slower in two runs, which understates its loss.
The peak of memory was 1.128 to 1.133 times what is needed, against 1.125 to 1.136.

An earlier series timed 2a82d13c, before the new pacing. Its `join` was 45 ms slower than that of 81ce9419, and its peak of memory 1% higher. The donors lost 0.36 to 0.54 s, against 0.21 to 0.51, so that loss varies as much within one commit.

## Unequal links

| series 3: training lost; offers that count, % | 8 to 28 s | to 48 s | to 68 s |
| --- | --- | --- | --- |
| 81ce9419 | 2.0; 88 | 16.3; 85 | 8.6; 74 |
| ...\* | 3.0; 89 | 3.0; 90 | 2.6; 100 |
| ...\* | 2.7; 82 | 2.1; 93 | 2.0; 100 |
| bcb64926 | 2.5; 100 | 1.9; 100 | 1.4; 100 |
| ...\* | 51.8; 88 | 31.4; 92 | 83.6; 90 |
| ...\* | 24.0; 98 | 2.5; 89 | 1.6; 100 |

In the first spell of both series, the unstarred runs lost 24.8, 36.3, 12.1 and 2.5%, against 13.3, 2.0 and 2.0. The target of 99% of the offers was met in two of those four, and in none of the old code's.
The leader's log shows two things in all three runs of bcb64926, and in none of 81ce9419.

- **The first step of the backlog carries eleven syncs,** or 394 MB, only 5 s after the first plan. It took 7, 18 and 9 s, and all slots then began anew. The old code's steps carry five.
- **Sound routes are blamed.** All routes carry 25 Gbit/s, and only the members' cards are slow. Yet two or three regions lost their roots, and all slots began anew. In the quiet run that came at 47 s, and its last spell carried 30 syncs of 50.

**Neither explains the loss.** A fourth series took each out of bcb64926, and did not run 81ce9419. The host withheld under 1%, but for the starred runs.

| from 8 to 28 s | training lost, % | offers that count, % |
| --- | --- | --- |
| unchanged | 1.9, 2.0, 13.6 | 100, 91, 100 |
| steps of at most five syncs | no sync came\*, 24.3, 12.2 | none\*, 100, 88 |
| no route is ever blamed | 30.0\*, 5.7, 14.7 | 96\*, 96, 99 |
| both | 1.8, 20.5, 11.0 | 88, 91, 89 |

Each run with syncs began all slots anew four to seven times, and had a lag of 27 to 33, where the overlap ends at 33. So a few seconds more of backlog decide whether the trainers wait.
In all, four of the new code's seven unstarred runs lost over 10%, and one of the old code's three. Nothing was changed, and the commit that caused it was not found. The unchanged code blamed a route in all six logged runs.

## Starved machines

The three cases ran at once, on ten cores each, with seeds 1, 2 and 3.

| | 81ce9419 | 44de0aa9 |
| --- | --- | --- |
| wandering: the sound workers train, % | 63\*, 58, 64 | 89, 94, 90 |
| ... plans for a step | 2.25\*, 1.88, 1.78 | 1.11, 1.05, 1.16 |
| ... the starved members' offers that count, % | 73\*, 69, 71 | 94, 97, 94 |
| fixed: the sound workers train, % | 99\*, 99, 99 | 98, 90, 94 |
| ... the longest step, s | 4.3\*, 4.1, 3.8 | 5.0, 7.3, 6.6 |
| ... the pace after the first 20 s | 1.02\*, 0.90, 0.95 | 1.18, 0.88, 0.95 |

So the loss beside fixed bursts falls into their first 20 s. That fits [the design](waiting-out-stops.md), which waits for a machine until its stops have taken a third of about 15 s. Neither target is met.

## Crowds

Forty joiners behind one link imported 1.28, 1.84 and 1.37 states with all their waste, against 9.74\*, 8.01 and 6.16. The second run of the new code took twice as long as its others, and the state crossed 1.77 times.
Its links also took twice the processor time, which suggests a slow host, but it was not traced.

## Light workers

One machine holds about 580, so 500 stood in for the 1,000.

| | 81ce9419 | later |
| --- | --- | --- |
| series 2: all are members after, s | 29.0\*, 16.2, 15.9 | 21.5, 20.6, 18.6 |
| ... core-seconds until nine in ten are | 707\*, 436, 428 | 576, 515, 513 |
| series 3: all are members after, s | 19.1, over 28\*, 19.4\* | 19.8, 25.2\*, 19.7\* |
| ... core-seconds | 517, 829\*, 526\* | 525, 660\*, 514\* |

Series 2 shows a start that is a fifth slower. Series 3 does not, but it has only one unstarred pair, in which a sidecar ran for 0.38 s before its admission, against 0.39. So a slowdown is neither confirmed nor ruled out.

## Steps beside 300 MB joins

In three of series 1's six plays, the later commit's longest step took 596, 602 and 902 ms, where the old code's took at most 521. That did not repeat in series 3, which had 514 to 544 against 502 to 630.
The prepared joins' medians there were 468, 428\* and 488\* ms, against 446, 464\* and 585\*.

## After the fixes

The leader's log then showed the cause on unequal links: [fast links were measured at their slow neighbors' rates](bugs/fast-link-is-measured-by-a-slow-neighbor.md), in both versions, and the new one suffered more for it.
Eight groups ran at once, on four cores each, with syncs and links scaled to a sixteenth, for 50 s. Long steps were already kept for machines that stop.

| | training lost, % | median | offers that count, % |
| --- | --- | --- | --- |
| 81ce9419, 24 runs | 4.0 to 25.0 | 8.7 | 76 to 100 |
| before | 7.4, 7.6, 8.1, 8.3, 9.2, 18.1 | 8.2 | 94 to 100 |
| **one edge makes no link full** | 3.3, 4.4, 4.5, 4.6, 5.5, 14.9 | 4.6 | 100 in five, and 94 |
| instead, a full owner loses its open slots at once | 7.8, 8.9, 10.3, 24.7, 28.2, 29.5 | 17.5 | 94 to 100 |
| both | 2.9, 4.2, 5.8, 6.2, 14.4, 24.7 | 6.0 | 84 to 100 |

The cores were full for 8 to 63% of the time there. The first eight runs of 81ce9419 had the fullest, and its other 16 have a median of 6.5. At full size, 82619d71 then ran in turn with 81ce9419, and the host withheld under 4%. [The manual](../docs/benchmarks.md#training-on-unequal-links) has those figures, and those of the starved machines, which had eight cores each.
On unequal links the new code still carried only 43 to 55 syncs in those 20 s, against 60 to 63, so it repays the start's backlog more slowly.

Beside fixed bursts the old code ranged from 0.67 to 1.02 in six runs, so the three of series 2 prove no loss. Calling a machine starved at a quarter of its time, in place of a third, gave 0.87, 0.77 and 0.93 there, and only 0.71, 0.50 and 0.59 where the bursts wander. It was not kept.

## Not timed

The real job did not run on shaped links or with ranks. Nor did the pile-up, the comparison with torchft, `Replica` beside DDP, or a checkpoint. [The last release's entry](last-timings.md) lists older misses.
