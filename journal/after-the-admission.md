# Where a 6.7B joiner's time goes after its admission, and what its donor loses

## Problem

A joiner's work counted 1.2 to 1.4 s after its admission, against a target of 0.9, and its donor lost 0.4 to 0.5 s, against 0.2. Release 0.5.0 had better figures for both.
**Neither target is met.** The first is about 0.2 s shorter, by two clean runs of each version.

**Method.** `python -m benchmarks.real --joiner-cores 16 --billions 6.7` ran on an otherwise idle virtual machine with 32 AMD EPYC cores, with two versions in turn, three times each.
Two series had a clock around each phase, and the third had none. A star marks a run in which the host withheld over a tenth of the processors' time, and no conclusion rests on it.

## From the admission to counted work

The phases follow each other. The group's step waits for the joiner's first commit, so no time goes to waiting for the next sync.

| ms, in the second series | before | after | what it is |
| --- | --- | --- | --- |
| until the model's writing begins | 21 to 137 | 25 to 47 | The update that the early copy had held back |
| the model | 394 to 451 | 428 to 446 | 13.4 GB at 31 GB/s, on all 16 cores |
| until the first batch | 85 to 121 | 27 to 47 | The rest of the step that brings the lease |
| the first step, but for its commit | 321 to 322 | 360 to 380 | The benchmark's sleep, which is 0.4 s less up to 0.08 of the row above |
| its commit | 109 to 129 | 32 to 58 | |
| the offer and the sum | 106 to 124 | 109 to 151 | 35 MB each way |
| the outer step | 114 to 139 | 89, in one run | The donor's usual one fell from about 110 to 70. |

| change | its own gain | verdict |
| --- | --- | --- |
| The check of the parts that the model was given reads only their weights. The momentum is checked when it is next read. | The check fell from 451 to 553 ms to 242 to 307, and so ends before the first commit. That commit fell from 55 to 125 ms to 30 to 39. | Kept |
| The [repeated outer step](proof-by-parts.md) copies its part on all threads. NumPy had used one. | A step of a lone worker or a pair fell from about 110 ms to 70. There are two of them on a joiner's path. A single pass takes 20. | Kept |
| The model's copies begin while the later parts' addresses are still being worked out. | The writing took 453 to 501 ms, against 375 to 429. We take that for the interpreter's lock. | Taken out |
| The writing begins before the admission. | Not built. It would begin 50 to 75 ms sooner, but in 9 of 12 runs the lease came only after its end. | |
| The early pull writes the model's memory too. | Not built. It helps only a model on a CPU. The kernel could no longer take those pages back from a program that builds its own model, so `prepare` would cost memory. | |

| seconds, in the third series | 67e736cb | 55c7c461 |
| --- | --- | --- |
| membership to counted work | 1.37, 2.03\*, 1.30 | 1.40\*, 1.05, 1.19 |
| the adapter's constructor and `join`, after the pull | 0.78, 0.68\*, 0.64 | 0.82\*, 0.60, 0.69 |
| training lost by the donor | -1.13, 0.48\*, 0.50 | 0.58\*, 0.39, 0.56 |
| ... of that in the stand-in optimizer | 0.17, 0.35\*, 0.28 | 0.21\*, 0.28, 0.34 |
| a step with nobody joining | 0.507, 0.445\*, 0.429 | 0.442\*, 0.436, 0.435 |

The host withheld 6 to 10% in the other runs. 55c7c461 also has [the new pacing](fixed-roles.md).

**What stands in the way.** The model's writing and one step of the trainer take 0.83 s, and no sum and outer step fit into the remaining 0.07. Release 0.5.0 wrote the model before its admission, so that time did not count here. From the process's start, it was the slower one.

**A wrong measure.** Two runs of the second series seemed to take only 1.03 and 1.07 s. Their last update had taken 2 ms, and so had changed no weight, but the benchmark took any update with the joiner's values for one that counted.
The sync was probably put off, since the stand-in optimizer moves a few pieces by their whole round's amount in one step. The benchmark now leaves such updates out, and both sides of the third series have that fix.

## The 45 ms that `join` had gained

Asking the neighbors anew took 9 to 30 ms in eleven runs, and 126 in one. Comparing the program with their description is half of a further 10 to 20. Both keep a joiner [out of a dead run](bugs/prepared-joiner-clings-to-a-dead-run.md), and were left as they are.

## The donor's loss

All of it falls into the six steps beside the pull, whose commits take 60 to 140 ms in place of 30. Every pass over memory is then two to four times slower: the copy of a part, the merge, the outer step and the optimizer.
The pull moves 9 GB/s and keeps 11 of the donor's 16 cores busy, while the joiner clears 40 GB of pages on the same memory. We have no counters to tell the cores from the memory.

The stand-in optimizer's share would not arise on a GPU. Without it, the loss was 0.09 to 0.23 s in the thirteen runs with a usual quiet step and no star.
The quicker outer step changed nothing, since it runs between two commits. [A lower priority for the streams](large-joins.md) had been tried, and starves a pull on a busy machine.
A slower early pull would cost every program that starts quickly, and no link under 50 Gbps reaches this rate.

A loss is reckoned against the usual step. Each series' first run had a slow one, of about 0.5 s, and so showed a gain of 0.85 to 1.4 s. The figures of 0.5.0 had usual steps of 0.45 and 0.47 s where they were low, and 0.33 s was lost where it was 0.43. So they show no better release.
