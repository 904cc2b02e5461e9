# What the fixes cost a join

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
