# Where the main job's time goes

## The question

It was written before any machine was borrowed. With 160 workers on machines of their own, and the largest model that those hold, what takes the time in
a start, a lone join, a crowd, a sync and a fault, and how far is each from what the hardware allows? One machine of 32 cores holds only four such workers.

## The method

`benchmarks/fleet` ran the real adapter and sampler on 160 virtual machines of 8 AMD EPYC cores and 32 GiB, with stock settings, in four regions 30 to 80 ms apart. A step is a sleep of 0.4 s.
**The model had 2.7 billion parameters, and not 7.** No larger machines could be had in that number, and `found` refused 3.35 billion for lack of memory. So the state was 10.8 GB, or 7.7 packed, and a sync 14.3 MB.
Every figure is of one run.

The machines were uneven. While all sent to a neighbor at once, plain TCP brought the slowest 0.21 Gbit/s, a tenth of them under 0.74, the median 1.49, and a tenth over 2.31. A member that owns no stripe needs 0.29.
Scaled to 7B, that is 0.5 to 6 Gbit/s, which is the poor end of the links that the project is meant for. The traffic was tunnelled on the machines' own cores, in packets of 60,000 bytes, and their hosts withheld up to five cores of eight.

Each machine read its kernel's counters four times a second. Such a quarter second counts as **sending** if the link carried half of that machine's plain rate, in either direction. Otherwise it is **computing** if 0.8 cores were busy,
**disk** if the disk was busy for half of it, and else **waiting**. The disk never had over 1%, so it is left out below. `benchmarks.fleet.phases` prints the figures.

The limits are counted so:

- **A join** needs the packed state at the joiner's plain rate, which is 41 s for the median machine. The imports can overlap that. The probe loads a link both ways, so a pull can beat it slightly. Work can count two steps later.
- **A step of the group** moves twice its bytes through each owner, at the median rate, and crosses the regions four times, which takes 0.16 s.

## The first table

It is of 0.5.0 (87b1b0e9) with the fixes of its known losses, before any work on speed. Times are in seconds, from the process's start for joins, and from the median member's offer for steps.

| phase | limit | half | 90% | last | sending; computing; waiting, up to the 90% | why the last were last |
| --- | ---: | ---: | ---: | ---: | --- | --- |
| **25 join 135:** imports end | 0 | 7.1 | 12.6 | 25.5 | 1; 97; 2% | Slower machines |
| ... the pull ends | 41 | 40.5 | 58.6 | 134 | 94; 6; 0% | Their hosts withheld five cores. |
| ... members | 41 | 40.7 | 58.8 | 135 | 5; 66; 28% | The same |
| ... work counts | 42 | **78.6** | 79.1 | over 160 | 8; 18; **74%**, for the sums | The same two, and the sums |
| **One joins 134:** a member; its work counts | 49; 50 | 70; 84 | | | In the pull 99; 1; 0% | 10 s of imports, and 0.7 GB fetched twice |
| **122 join 12:** imports end | 0 | 5.5 | 8.0 | 13.5 | 2; 97; 1% | Slower machines |
| ... members | 41 | 49.6 | **105** | 154 | In the pull 95; 5; 0% | 19 were refused after a whole pull, and started again. |
| ... work counts | 42 | **never** | | | 2; 7; **91%**, for one step | The run had stopped for good. |
| **A step among 12,** of 2 syncs: typical | 0.41 | 0.73 | 0.75 | 0.76 | 44; 39; 17% | Nobody stands out. |
| ... the slowest 1% | | 2.49 | 2.56 | 2.62 | | |
| **A step among 30 to 158,** of 5 syncs, while waves of 30 join: typical | 0.93 | **6.7** | 7.1 | 8.3 | 34; 20; **46%**, for a few overloaded owners | Starved machines |
| ... the slowest 1% | | 33.8 | 34.4 | 35.4 | | |
| **A step among 160** afterwards, of 5 syncs: the only one in 50 s | 0.93 | **16.5** | 16.8 | 17.5 | 21; 20; **58%** | |

| trainers' time | in steps | computing in `commit` | waiting |
| --- | ---: | ---: | ---: |
| 12 workers | 95.6% | 2.4% | 1.9% |
| 30 to 158, while the waves join | **16.7%** | 0.7% | 82.7% |
| 160, afterwards | **9.3%** | 0.4% | 90.3% |

No fault was injected. We had planned slow links, a death and a cut, but the group never reached a state from which those could be measured.

## What it says

**The pull is at its limit, and the coordination is far from it.** Among 160, links carried 0.35 of 1.5 Gbit/s and one core of eight was busy, while the trainers waited for nine tenths of their time.

1. **Sums start again just before they would end.** In one step of 37 s, the mean member sent twelve times what it had to, in about seven tries. In each, all sent for 2 s, and then most were idle for 3 or 4 s while a few members of one region sent at their full rate.
   The wait for the last offer is the smaller part, at 1.7 s in a typical step. We first took it for the larger, because we had counted newcomers that enter in the middle of a step, and whom nobody awaits.
2. **A backlog feeds itself.** From twelve members on, every step had the most syncs that it may, which are 2 s of training, and all but one took longer than that.
3. **The leader blamed the wrong members.** It rested 18, all of one region and most with over 1.2 Gbit/s, and none of the five slowest.
4. **Pulls take the syncs' room.** 122 joiners filled the uplinks of the 12 members, and training had stopped within 30 s.
5. **A stalled group then keeps itself stalled.** Two minutes after the pulls had ended, the first twelve members' sidecars each used 65 to 100% of a core, and two that we counted had 1,500 and 2,200 connections. A quarter of their samples
   described the group's status, and a seventh were handshakes. They missed heartbeats, the lead changed about every 5 s, and each leader began the sum again.
6. **Joiners whose donors were all fellow joiners were refused,** since too few members vouched for their step.

The same design had trained 97% among 160 with a third of these bytes, [on links that were never near full](separate-machines.md). So the order of work is the sums, then the donors' and voters' load in a crowd, and only then the single join,
where pulling during the imports can save 5 to 10 s of 41 here.

## Two runs on 40 machines

The sums were [redesigned](deadlines.md), [offers were made to travel once](offers-travel-once.md), and [donors put their sums first](steps-go-first.md). Two drafts ran on 40 such machines, where 28 joined the first twelve at once.

| draft | while they joined | afterwards | what the plans showed |
| --- | ---: | ---: | --- |
| Owners that are late lose their stripes for 120 s. Donors do not yet put sums first. | 43% | 40% | Every step had two to four plans. Each unseating loaded the other owners, who were then late, until 25 of 40 owned nothing and some of the slowest had kept their stripes. |
| Patience grows with each unseating, at most a fifth are banned, and donors put sums first. | 87 to 96% | 94.6% | Nobody stayed blamed. But seven capped links went unnoticed for 27 s, and a cut cost 25% for 40 s. |

The first draft had passed in the simulator and among 16 real processes on one machine. It failed only where rates wander and hosts withhold cores, which the simulator now plays.

## The second table

It is of 13832e6a, on 160 other machines of the same kind. Plain TCP brought them 0.32 to 2.95 Gbit/s, with a median of 1.45. The joiners now [pull during their imports](early-pull.md). The run was ended before its final states had been hashed.

| phase | limit | half | 90% | last | sending; computing; waiting, up to the 90% | why the last were last |
| --- | ---: | ---: | ---: | ---: | --- | --- |
| **25 join 134:** imports end | 0 | 11.1 | 16.8 | 21.0 | 74; 26; 0% | The pull takes cores, which costs nothing while it is the longer. |
| ... members | 41 | 35.4 | 56.0 | 81.8 | In the pull 99; 1; 0% | Links of 0.9 to 1 Gbit/s, and up to 2.4 GB wasted |
| ... work counts | 42 | 47.3 | 62.4 | 88.0 | 16; 35; 49%, for the sums | The same |
| **One joins 159:** a member; its work counts | 30; 31 | 41; 48 | | | In the pull 100; 0; 0% | 1.1 GB wasted |
| **122 join 12:** imports end | 0 | 9.9 | 18.0 | 31.2 | 43; 56; 0% | Slower machines |
| ... members | 41 | 45.1 | 72.1 | 117 | In the pull 98; 2; 0% | Links of 0.5 to 0.7 Gbit/s. Nobody was refused. |
| ... work counts | 42 | 52.1 | 78.0 | 127 | 57; 30; 13% | The same |
| **A step among 160,** of 5 syncs: typical | 0.95 | **1.90** | 2.09 | 3.00 | 43; 39; 19% | Members that receive at their own pace, for whom nobody waits |
| ... the slowest 1% | | **5.6** | 5.8 | 6.3 | | |
| **A step beside 30 links of 0.4 Gbit/s:** typical | 0.95 | **2.39** | 2.59 | 3.11 | 31; 43; 26% | The slow links |
| ... the slowest 1%, which was the first | | **15.4** | 15.6 | 21.0 | | |

| trainers' time | in steps | in the first table | computing in `commit` | waiting | own work counts |
| --- | ---: | ---: | ---: | ---: | ---: |
| while 122 join twelve | 57.8% | 0% | 1.7% | 40.5% | 99.2% |
| while 25 and one more join | 52.3% | about 17% | 1.4% | 46.3% | 98.3% |
| 160, with no fault | 85.6% | 9.3% | 2.2% | 12.1% | 99.2% |
| 30 slow links, and a death | 54.7% | | 2.0% | 43.2% | 87.8% |
| a cut between two regions | 66.3% | | 1.8% | 31.9% | 94.7% |
| a region is lost | 90.6% | | 2.3% | 7.1% | 99.9% |

The two runs had different hosts, and many changes lie between them, so the table does not say what each gained. The calm minute came just after the joins, and probably still held their backlog.

## What stood in the way then

**Joins are within twice their limit, and a typical step is at twice its own. That is not enough, because it leaves no slack.** The median step carried the most that a step may, five syncs or 2 s of training, and took 1.9 s.
So a backlog is repaid at a twentieth of real time, and the overlap stays spent. Each slow step then goes straight into training, though links carry only 0.55 of 1.45 Gbit/s.

- **Steps do not overlap enough to keep the links busy.** Offers go ahead, but a total still climbs and descends the tree within its step, and only one step is open. This was the case for [sums that run ahead](sums-ahead-of-the-log.md).
- **A new deal is expensive.** The first step after 30 links had slowed took 15 s, and the longest after the cut 10. A new plan still resends all totals, over cold edges.
- **Admitting a crowd changes the deal again and again,** and the steps of those minutes took 2.7 to 3.3 s.
- **A pull wastes 0.6 to 1.1 GB of 7.7,** where it wasted 0.2 to 0.7 beside a group that hardly stepped. [Syncs overwrote parts that slow peers were still sending](join-targets.md).

## The next questions

They were written before the machines were borrowed.

- Is a pile-up slow because its joiners share 32 cores, or also when each has a machine? That takes 31 machines.
- Do sums that run ahead of the log, and steadier deals, give a group slack where rates wander? The simulator and one machine have both missed that before. It takes 40 machines for each draft, and 160 for the last.
- Do syncs of the real size, 36 MB, run between separate machines? Only a small group has the links for that, so it takes 16.
- Do fewer new plans mend the 30 slow links? Eight among 40 did not show that fault, so it takes 160 again.

## Three more runs on 40 machines

[The pile-up](granted-streams.md) was near plain TCP on separate machines. The sums' drafts ran as before, with 39 joining the founder at once.

| draft | calm | eight links at 0.4 Gbit/s, and a death | what it showed |
| --- | ---: | ---: | --- |
| a578847c: [sums run ahead](sums-ahead-of-the-log.md) | 96.1% | | Steps carried two syncs and took 0.78 s, so there was slack. Eleven joiners were refused just as the founder came up. A profiler that pauses its target spoiled the part with a backlog. |
| 4daaefd5: [steady deals](steady-deals.md) | | 39% | Slow owners in every region were taken for broken routes, and two regions were muted. A cut left 92%. |
| 00b6e593: firmer evidence against a route | 95.1% | 86.5% | One step stood still for 12 s, since a late owner had missed a plan that was replaced. |

All three faults were fixed before the next run.

## The third table

It is of 07114ca5, on 160 other machines. **They were faster than the last ones:** plain TCP brought them 0.51 to 3.52 Gbit/s, with a median of 2.41 against 1.45. So the limits are lower, and not all of the gain is the code's.
The runs on 40 machines had medians of 1.1 to 1.3, and show the same slack. Of the 119 workers that were left, 117 had hashed their states in time, and all were equal.

| phase | limit | half | 90% | last | sending; computing; waiting, up to the 90% | why the last were last |
| --- | ---: | ---: | ---: | ---: | --- | --- |
| **25 join 135:** imports end | 0 | 8.7 | 10.7 | 15.0 | 84; 15; 0% | The pull takes cores. |
| ... members | 25 | 27.2 | 38.1 | 43.5 | In the pull 98; 2; 0% | Slow imports, and up to 0.7 GB wasted. The mean waste was 0.22. |
| ... work counts | 26 | 32.4 | 45.4 | 49.0 | 14; 60; 25% | A newcomer's offer counts later while the group is behind. |
| **134 join the founder:** they have donors | 0 | **36.9** | 38.4 | 39.4 | 0; 19; **81%**, for a place | The founder serves 64 at a time, and there was no other member. |
| ... members | 27 | 62.2 | 73.8 | 90.1 | In the pull 92; 8; 0% | The same, and a link of 0.76 Gbit/s |
| ... work counts | 28 | 64.8 | 80.5 | 96.8 | 51; 32; 17% | The same |
| **A step among 160,** of 2 syncs: typical | 0.35 | 0.82 | 0.84 | 0.99 | 15; 65; 20% | It waits for the next offers, which are 0.8 s apart. |
| **A step of 5 syncs,** while 134 come in: typical | 0.63 | 1.37 | 1.41 | 1.60 | 42; 42; 15% | |
| **A step beside 30 links of 0.4 Gbit/s:** typical | 1.4 | **5.2** | 5.4 | 25.5 | 19; 38; **42%** | The slow links |
| ... the slowest | | **12.1** | 12.3 | 35.7 | | |

| trainers' time | in steps | in the second table | computing in `commit` | waiting | own work counts |
| --- | ---: | ---: | ---: | ---: | ---: |
| while the last hundred of 134 come in | 94.8% | 57.8% | 2.5% | 2.7% | 98.5% |
| while 25 join | 96.2% | 52.3% | 2.4% | 1.4% | 99.6% |
| 160, with no fault | 96.7% | 85.6% | 2.1% | 1.1% | 100% |
| 30 slow links, and a death | **42.5%** | 54.7% | 0.9% | 56.6% | 98.5% |
| a cut between two regions | 92.8% | 66.3% | 2.2% | 4.9% | 99.2% |
| a region is lost | 96.8% | 90.6% | 2.2% | 0.9% | 100% |

## Syncs of the real size

The same model with 40 parts has syncs of 35.7 MB, which need 1.43 Gbit/s on average. At c44a6852, fifteen joined a founder on machines with 0.9 to 3.0 Gbit/s, and a median of 2.0. The run was ended too soon to say much, and its final states were not compared.
Thirteen were in after 111 to 127 s, against about 50 for the packed state beside the updates, and one more after 155 s. [The founder's link was full of copies of the updates](lone-founder.md).
The fourteen trained for 66% of the ten seconds in which the last came, and for 93% of the next twenty, with 4.5% computing in `commit`.

## 160 poorer machines

This run, at 81623ec2, was to show whether fewer new plans mend the 30 slow links. **They did not, though it is no fair comparison.** Plain TCP brought these machines 0.14 to 3.29 Gbit/s, with a median of 1.35, and their hosts withheld one core.
All 159 joined a founder that was itself slow to start. They were members after 147, 171 and 219 s, of which the founder took the first 30, and over half waited for a place until 114 s.
So the last were still coming in when the links slowed, and the overlap was already spent. Training was at 80% in the half minute before, and at **16.7%** in the minute after. The final states were not compared.

Steps took 7 s, with up to six plans where there had been fourteen. **The lead changed five times in that minute,** mostly back and forth between two members of one region, and each change began the sum again. Why it moved was not traced.

## What stands in the way now

- **Many slow links are worse than before.** They lost their stripes within 4 s, but a step then took up to 14 plans, each of which voided the sums, and the lead moved again and again. [The bug's entry](bugs/unequal-links-collapse-at-scale.md) has what is known, and [a later entry](slow-links-at-scale.md) has the causes and their repair.
- **The first step after a cut takes 10 s,** which is most of the overlap.
- **`commit` takes about 3% in a calm group.** It makes two passes over a part of a model that lies in host memory, which a GPU would do on the device. That alone misses the aim of 97%.
- **A crowd of over 64 on a lone founder comes in two waves.** The second waits for 30 s with idle links, though the first holds parts that it could pass on. [More seats do not mend that](lone-founder.md#what-failed).
