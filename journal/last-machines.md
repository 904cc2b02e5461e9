# The release on separate machines

## The questions

They were written before the machines were borrowed.

- [The changes for slow links](slow-links-at-scale.md) were timed with a small model on four cores, and no final states were compared. Do they hold for 2.7 billion parameters, followed by a cut route and a lost region, and do all end with one state? Does the stalled start come again? That takes 160 machines of 8 cores.
- Do 1,000 real workers still start within a minute, and how long does `status` take among them? That takes 40 machines of 4 cores.
- With syncs of 36 MB, does [the lone founder's fix](lone-founder.md) shorten the start, and does the group keep its pace for minutes? That takes 16 machines of 8 cores.

## 160 machines

The code was fd82cc14, and [the method](where-the-time-goes.md#the-method) was as before. It is one run. **These machines were the poorest yet.** Plain TCP brought them 0.21 to 3.13 Gbit/s, with a median of 1.27.
Their hosts withheld a mean of about one core, and up to 4.7 of the eight. So the group never repaid its backlog, and the overlap was spent before each fault. The last column is of the earlier run on machines most like these.

| trainers' time | in steps | waiting | own work counts | in steps, [at 81623ec2](where-the-time-goes.md#160-poorer-machines) |
| --- | ---: | ---: | ---: | ---: |
| while 134 come in | 58.0% | 39.8% | 87.8% | 80%, for its last half minute |
| while 25 more join | 64.0% | 33.8% | 92.9% | |
| 160, with no fault | 75.0% | 22.7% | 94.7% | |
| 30 slow links, and a death | 72.2% | 24.9% | 85.1% | 16.7% |
| a cut between two regions | 68.8% | 28.6% | 87.3% | |
| a region is lost | 79.1% | 18.6% | 94.8% | |

| from the process's start, s | limit | half | 90% | last |
| --- | ---: | ---: | ---: | ---: |
| 25 join 135: members | 41 | 33 | 69 | 100 |
| ... work counts | 42 | 42 | 77 | 106 |
| 134 join the founder: members | 47 | 133 | 168 | 223 |
| ... work counts | 48 | 144 | 180 | 272 |

Nobody was refused or pulled again. Of the 119 workers that were left, 118 ended at step 985 with equal states. The other had fallen behind and skipped ahead to 986, past the last step, so it could not be compared, and the report failed on that.

**The target of 97% is missed on such machines, with or without a fault.** The faults now cost little beside that, and slow links no longer collapse the group.

- **A step of 2 s of training took 2.3 s,** against a limit of about 1.1. In the steps that we read, about ten starved members were planned in and then left out by a second plan, step after step. That is the largest gap that is left.
- **[Eight late joiners put one sync off eight times](bugs/trickle-of-joiners-puts-a-sync-off.md),** which stopped every trainer for 34 s. The one long sum of the earlier start did not come again, and the longest took 11 s.
- **The start took nearly three times its limit.** The founder's link carried 2.2 Gbit/s, and [the second wave](bugs/crowd-on-a-founder-comes-in-waves.md) had no donors until 103 s.

## Syncs of 36 MB

The same model with 40 parts ran once on 16 machines, at fd82cc14. Its syncs need 1.43 Gbit/s on average, and plain TCP brought these machines 0.81 to 3.67, with a median of 1.58. So a larger group would have had no room.
Fifteen joiners were members 87, 94 and 120 s after their start (half, 90%, last), of which they waited 18 s for the founder. [On faster machines before the fix](where-the-time-goes.md#syncs-of-the-real-size), it was 111 to 155 s.

For the next two minutes the group trained for 86.8% of the time, and `commit` took 5.4%. A worker's own work was in 90.9% of the merges. The links were sending for 72% of the time.
Fifteen ended at step 580 with equal states. One skipped from 575 to 581, as a worker that is behind does, so it could not be compared and the report failed on that.

## 1,000 workers

[The method](granted-streams.md) was as before, on 40 machines of 4 cores, with 2% replaced each minute. The first run trained for half the time, where 92865901 had trained for 99.9% on other hosts.
So the code from before this release's last changes, 11b5ad0a, took turns with it on the same machines. Their hosts withheld about a tenth of all cores, and over a third on the worst machines.

| code, in the order run | all are members, s | all have counted, s | training afterwards | `status`, s |
| --- | ---: | ---: | ---: | ---: |
| fd82cc14 | 26.1 | 30.0 | 50.6% | 1.7 to 4.0 |
| 11b5ad0a | 28.6 | 30.3 | 73.3% | 1.6 to 2.3 |
| fd82cc14 | 29.8 | 32.2 | 55.8% | 1.6 to 2.5 |
| fd82cc14 | 26.2 | 29.6 | 54.7% | 1.8 to 2.9 |
| 11b5ad0a | 27.9 | 31.4 | 48.3% | 1.7 to 2.3 |
| fd82cc14 | 25.8 | 27.6 | 68.8% | 1.6 to 2.2 |
| 11b5ad0a | 23.5 | 25.0 | 59.6% | 2.1 to 2.9 |

No worker failed, and each compared step had one state. The two cannot be told apart. These workers use the core API, whose step waits for the slowest of them, so one starved machine sets the pace. **The target of 95% was met on the earlier hosts and is missed on these.**
We did not run 92865901 here, so a slowdown between it and 11b5ad0a is not ruled out. With all 1,000 reports, `status` took 1.6 to 2.4 s, and it took longest when members did not answer.
