# A single join against each of its targets

## The problem

[The early pull](early-pull.md) had missed most of its targets, and on [160 machines](where-the-time-goes.md) a lone join took 41 s where its link needed 30.
This entry traces each gap, and says what closed it or what stands in the way. `git show fd82cc14:docs/benchmarks.md` has its figures and their commands, and [the manual](../docs/benchmarks.md#the-real-job) has later ones.

*Quiet* runs had 32 cores to themselves, and are single runs. *Busy* runs had three cores of a loaded machine, and alternated. The *model* is the planner on the links of `tests/transfer/links.py`.

## The 11 s on separate machines

That joiner's link was full from its first byte to its last. So the whole gap was bytes, and the time before the first dial.

| seconds | cause |
| ---: | --- |
| 4.9 | The group's updates, which take 0.29 Gbit/s during the pull. |
| 3.6 | 1.1 GB of the state came twice. |
| 1.9 | Python and the library were imported from a cold disk. |

We guessed that parts went stale between several donors, or that steals fetched them twice. The model showed neither: with 34 members and syncs that overwrite the parts in turn, it wasted 0.2 to 0.4%.
But most of the joiner's 34 sources had joined lately, and so counted as [peers](swarm.md). A peer is asked for a whole part. So 24 parts shared the joiner's link, and each took 12 s, or a third of a round.
A sync overwrote one in three meanwhile. No other peer could then send the rest of a late one, and it began again.

| the model: 10.8 GB, 10 members and 24 peers, 34.6 s at best | wasted, % | seconds |
| --- | --- | --- |
| As it was | 6.1, 9.2, 7.9, 11.0 | 37.3, 37.8, 39.2, 41.7 |
| Beginning again only near the end | 3.4, 3.1, 2.7, 1.7 | 35.9, 35.9, 37.0, 37.8 |
| Always eight parts at most | 0.4, 2.8, 1.2, 1.6 | 34.8, 35.7, 39.0, 41.7 |
| The newer half of the parts first | 3.3, 2.3, 3.9, 3.0 | 35.8, 35.5, 37.4, 39.4 |
| The newest part first | 0.5, 1.2, 1.5, 1.9 | 35.0, 35.3, 37.2, 39.2 |
| **The rarest of the eight newest** | 1.8, 2.5, 1.5, 3.6 | 35.2, 35.6, 37.2, 39.4 |

In the last two runs of each row, donors pause for their sums. The newest part is the one that a sync will reach last. Taking strictly the newest would have a crowd's joiners all fetch the same part, so there is a choice of eight.
Waiting to begin again added nothing to that, and was dropped.

Behind a slower link it was far worse. With 31 peers and a link that needs 123 s, each part took about a round.

| | wasted, % | seconds |
| --- | --- | --- |
| The eight newest alone | 126, 125 | 285, 291 |
| **... and beyond eight parts, only as many as the link carries in about 6 s** | 2.8, 4.3 | 133, 139 |

That limit leaves the first table's times within 0.5 s. A later crowd of 39 on 40 machines, which had only the first change, wasted a mean of 0.29 GB. It was a smaller crowd, so it does not time the change.

**The updates remain.** A joiner receives every sync, though on average it holds only half of their parts. They took 37% of the link of a machine that received 0.78 Gbit/s. To skip the rest, the log would need records without their payloads,
which a joiner could neither check nor pass on to its neighbors. That was not built, and would save at most half of that share in a pull of several rounds.

## From the process's start to membership

The target is 1 s over the longer of the program's own start and the links' bound. It is met only with eight ranks, and is otherwise missed by 0.4 to 1.9 s.

**Where the links set the pace, the roofline is 1.1 s.** Importing the library takes 0.46 s. Headers and updates take 7.5% of the links on `slow`, which is 0.41 s. The handshakes, the ramp and the admission take about 0.25 s. It took 1.4.

| attempt | result | verdict |
| --- | --- | --- |
| The stand-in no longer changes its mapping twice for each part. Each change waited for the mapping threads' faults, and then 5 ms for the interpreter's lock. | Making the worker had taken 0.26 s for 0.85B and 0.52 s for 3B (quiet), and 0.12 to 0.58 (busy). It was timed again only together with the next row, at 0.01 to 0.04 s (busy). | Kept |
| `prepare` waits until the step is agreed (f07dc122). | That came 0.4 s sooner. But the bytes lagged the import by 0.70, 0.56, 0.70, 0.71 and 0.60 s, against 0.55, 0.60, 0.67, 0.61 and 0.68 without it (busy). Loading PyTorch then holds up the next orders. | Taken out. The manual's figures still include it. |
| ... and the first orders reach 0.7 s ahead, on a guessed rate (bdfe23b7). | The last byte came 0.2 s sooner in two prototype runs, and no sooner in two others. On unequal links, one of the model's pulls took 11% over its bound. | Taken out |
| Dialling before the rest of the library is imported | Not built. The import has 690 modules, and only 0.1 s of it is needless for a pull. The handshakes that it would hide take 0.03 s near a neighbor. | |

**Where the imports set the pace, the pull slows them.** They took 1.3 to 2.8 s longer beside it (quiet). These are the importing thread's seconds in two busy runs with six cores of its own, beside a pull of 0.14 GB/s.

| | running | waiting for a core | waiting for a lock |
| --- | --- | --- | --- |
| alone | 4.34, 4.49 | 0.07, 0.07 | 0 |
| beside the pull | 5.46, 6.01 | 0.49, 0.43 | 0.40, 0.39 |

The pull's Python is 0.4 s, and explains the last column. Most of the loss is that the same instructions run slower. We take that for shared caches and sibling threads, but have no counters to show it.
The loss grows with the pull's rate. A pull in another process would win back only the last column, and [would cost more](early-pull.md#options).

**Donors with anything on a GPU started no early pull.** They told no size, so that a joiner like them would map no host memory. One buffer on a GPU was enough for that. The early copy is on the host in any case, so they now tell it.
A joiner whose own outer state is on a GPU copies it there in `join`. This has run only on the stand-in device.

## `join` after the pull

The target of 0.5 s is met up to 3B with one rank. What is left is to write the model, which took 0.45 s for 13.4 GB. That is the memory's speed, and 6.7B took 0.58 s in all.

Eight ranks took 1.07 s for 3B, of which 0.83 went to the model. Every byte passes through rank 0's window, and so is copied twice, and the other ranks' pages on a CPU are untouched. At the rate above, two copies alone take 0.4 s.

| change | its own gain |
| --- | --- |
| No full collection runs in the constructor, or on any rank during `join`. | Three busy runs of six had lost 0.3 to 0.4 s there, which is what one takes, and one rank's pause holds up all. No run since did. The cause was inferred, and the collection still comes later. |
| Rank 0 writes its own rows in one pass. | The model took 0.95 s before and 0.83 after (quiet, different hosts). With two ranks on three busy cores there was no gain: 0.74, 1.29 and 0.64 s, against 0.72, 0.72 and 0.70. |

The ranks could read rank 0's memory directly, and save one copy. That was not built. The model is written while the lease is awaited, which took 1.2 to 3 s on separate machines.

## From membership to counted work

The target is 0.9 s. It took 0.9 to 1.1 s, and more where the model is written in that time.

**The roofline is half a step of the group, one inner step, and one sum.** A lease is computed in `apply`, so it comes only with a step. On `dense` that makes 0.2 + 0.35 + 0.28, or 0.83 s.
Among 160 machines a step took 2 s, and a joiner's work missed the step after its lease, whose offers had left already. So it counted after three steps, or 6 to 7 s. Only quicker steps shorten that.

| attempt | result |
| --- | --- |
| The benchmark had given its workers no region, so the sums took far links for near ones. | The joiner's first step of the group fell from 0.51 to 0.65 s to 0.28 to 0.30 (busy). This mends the measure, and not the product. |
| A newcomer warms its far routes during its first step (eae2032a). | No gain: that step took 0.30, 0.28 and 0.30 s, against 0.28, 0.30 and 0.28. |
| One request for the admission and the rank | Not built. It would save one round trip to the leader, or 0.07 s. The group would wait for a trainer that has yet to start its sync thread. |

## With no lead, beside plain TCP

| links | target | measured | roofline |
| --- | --- | --- | --- |
| 5 Gbps | 0.75 | 0.84 | 0.73: the packed bytes, three round trips and the admission. The rest is [the ramp](joins-bound-by-cores.md#what-did-not-help), and does not grow with the state. |
| 25 Gbps | 0.85 | 1.28 | About 1, since one machine's [cores set the pace](joins-bound-by-cores.md). A new run, on a starved host, gave 1.61. |
| loopback | 1.2 | 1.49 | 1.0, if the 2.7 core-seconds for a GB filled all 32 cores. They filled two thirds. |
| loopback, untouched memory | 1.1 | 1.67 | The same. The host had probably kept the pages. Where it had not, 3B came at 2.8 GB/s, against 8. |

Eight threads for the donor's copies, in place of four, made 3B slower: 2.30 s against 1.54. [Packed parts](packed-stock.md) gave 1.49 s, or 1.38 times plain TCP, and then the joiner is the limit.

A donor with its own cores lost 0.02 to 0.15 s of training on shaped links, against a target of 0.1, and up to 0.49 s on loopback. In the latest runs, about half of any loss over 0.1 s was in the stand-in optimizer, which shares the memory's bandwidth with the pull. A GPU's would not.

## Joins of 300 MB

One earlier comparison had them slower than at 87b1b0e9. We repeated it twice, on stock hosts with churn, and each run followed its host and not its commit.

| the host withheld, of the time that it gave | commit | median; slowest of ten, ms | core-seconds |
| --- | --- | --- | --- |
| 19% | 87b1b0e9 | 787; 1,222 | 346 |
| 30% | e20846cd | 680; 1,237 | 284 |
| 48% | 87b1b0e9 | 1,043; 1,500 | 299 |
| 62% | e20846cd | 1,113; 2,563 | 284 |

So these runs give no times, and show no slowdown. The scenario keeps twelve cores busy, since its 22 workers [hash their states in each step](fewer-hashes.md).
The first repeat also had no bytecode, so that every sidecar compiled its sources. That adds about 0.3 s to a join, and may have been in the earlier comparison too.

The p95's target of 400 ms with `prepare` lies at [the roofline](join-roofline.md#the-roofline) of tuned hosts, and stock ones add several round trips of slow start.
To be 2.5 times as fast as torchft on `mixed` needs 170 ms. The links take 57, the handshakes and the admission about 70, and a sidecar's start 150. That cannot be had.

## 200,000 arrays

They took 1.21 and 1.29 s, against 1. In a profile, the first walk and its tables take 0.76 s, the donor's description 0.15, opening the load 0.16, and the last hashes and the witness 0.2.
No single item is over a fifth. [The earlier attempts](fewer-hashes.md#very-many-arrays) took out all Python for each array, and no further one was made.
Asking for the description before the walk would save 0.15 s, but would have the donors hold a step for 0.76 s longer.

## Kills at each stage

Five recorded loads of six to ten workers struck 86 early joiners. Each was stopped at one of twelve stages: the description, the worker's start, the agreed step, the last byte, the check, following,
the call, the adoption, the move, the seal, the admission and the model's writing. Each stage was struck 4 to 11 times. The load then killed the joiner, its trainer, its sidecar or a member, or cut the joiner off as it died.

Other kills and leaves went on, with holders, a standby, NAT, frozen weights and three handovers. The judge found no violation in 207 joins. Where the kills took the only voter, the run waited for `recover`, and two joins were refused meanwhile.
The states were of 1.3 MB, which is too small for a reserve.
