# What the fixes cost a join and a step

Each entry in [bugs/](bugs/README.md) says what its fix cost in availability, format or protocol. This one has their sum in time, for a
join of 300 MB. The command was `python benchmarks/joins.py scenarios/mixed.json scenarios/far.json`, with the lab's own trainer on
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

A third comparison added a step with nobody joining: `python -m benchmarks.audits --gb 0.3 --steps 150 --step-ms 100`, whose three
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
