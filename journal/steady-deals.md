# Deals that change seldom, and move only what must move

A **deal** says who owns which stripes. This entry follows [the deadlines](deadlines.md) and stands beside [sums ahead of the log](sums-ahead-of-the-log.md), which each change of owners interrupts.

## The problem

On 160 machines the first step after 30 links had slowed took 15 s, the longest after a cut took 10, and a crowd held training at 52 to 58%. The leader's plans, laid over the machines' counters, show where that went.

| event | seconds | what happened |
| --- | --- | --- |
| 30 links slow down | 3.7 | The first plan waits. Its deposits had left, and only those could show a full link, so probably no slow link knew its rate. |
| | 8.6 | Four more plans find the slow links in waves. Each new deal shifts every owner's range, so all deposits travel again. One even gives stripes back to sixteen that had none. |
| | 3.1 | The slow links are late with those deposits, so the sixth plan goes without all 30. |
| A cut at the leader | 3.6 | The silence, a plan without the far region, and a change of leader |
| | 6.6 | Three more plans, on cold edges |
| | afterwards | Members that tried to dial across the cut marked **38 of one region's 40 members as undialable.** That region then had no owners, and all its offers crossed to others. |
| Any new deal | 0.9 to 1.7 | On top of a step of 1.8 s. Rates were looked at every 32 sums, and each unseated owner got its stripes back after 30 s. |
| A crowd | 4 for each step | Newcomers counted as half a link and owned nothing, until 39 of them leaned on a few owners. |

So the bytes of a repeated total were the smaller part. Most was finding faults one at a time, and deals that moved everything.

## The design

It is for sums that trainers do not wait for. The others keep their deal by rates, since there the slowest owner's time is the step's.

1. **Columns.** A cell's stripes lie in 64 columns, and an owner may hold several runs of them. A change takes columns only from those that must lose some. The stripes' size no longer follows the number of owners.
2. **Only need moves a column.** That is an owner that has gone, a cell with over 1.75 members for each owner, or an owner whose link stays over 70% busy. Nobody gets a column because it is new or is back. A member changes its cell only if that gains another 15%.
3. **A dip is waited out.** An owner is relieved once its link has been busy for 0.5 s longer than it should. Each deal of the last 20 s doubles that. When edges go cold anyway, all who are pressed are relieved at once.
4. **A weak link shows its rate.** Totals that wait count as well as deposits, and spells of a full link are put together over 3 s. Three quarters of its peers must be waiting, or a cell's slow owners would make the rest look slow.
5. **Slow owners are no broken route.** A route is blamed only if it takes over 60% of the owners at one end to account for what it lacks, and 80% before over a third of the group is muted. Knocks across a cut mark nobody.
6. **Members that trail say what they lack,** within a series. Silences add up over the steps, so a machine that stops and goes is found.
7. **A missed total comes from many members,** in slices. A link with room takes all that it has missed at once.

[A leader's own link](bugs/thin-leader-sets-the-pace.md) and [relays](bugs/two-cuts-leave-a-region-out.md) have entries of their own.

## The options

| option | verdict |
| --- | --- |
| Rendezvous hashing by weight | It moves the least with no table. But with 16 stripes for each owner, shares would be off by a quarter. |
| A few gateways in each region, with edges to all others' | Every far edge would always be warm. It adds a hop and a rounding in regions of one cell, and half an update to each gateway. Not built. |
| Keep an heir's far edges warm | It saves about 0.7 s, or two steps of lag, for one death. Of 30 slow links some are each other's heirs, and one cold edge costs as much as all. Not built. |
| Keep the totals whose trees have not changed | A death changes every stripe's sum. With 30 of 160 owners gone, 92% of the trees change. Not built. |
| Fetch only the stripes that are lacking | It would help only slow links, after an owner's death. Not built. |
| **Columns that move on need** | Chosen. |

## What each change gave

Simulated figures are from `python -m benchmarks.group.fault_table`, with one seed for each number. The simulator tells each member its rate, so it cannot show point 4.

| change | case | before | after |
| --- | --- | --- | --- |
| Points 1 and 2, before sums ran ahead | 40 uneven links, of which 7 fall to 1.4 times the needed rate, and a death: median and highest lag | 13; 23 | 9; 15 |
| Points 1 to 6, with sums ahead (dd6b65ed against deb914d7) | The same among 28: highest lag | 11, 17 | 12, 15 |
| | ... the slow links' offers | 100, 14% | 67, 14% |
| | `noisy` among 28: training | 92.1, 97.7% | 98.0, 98.1% |
| | 30 join 10 within 20 s: highest lag | 23, 20 | 19, 23 |
| Crowding by the cell's mean | `noisy` among 28: deals in 45 s | 13 | 6, 6 |
| Silences add up | Stop and go, in four stories: highest lag | 13, 20, 19, 13 | 10, 14, 13, 11 |
| Members that trail report | A hole into a region, with an overlap of 8: the wait at the worst moment tried | 3.3 s | 0.4 s |
| Taking all missed totals at once; a limit on waiting for stripes | A holder loses its stripes for 3 s: level again after | 10 s; 7 s | 4.5 s |
| Point 5, and no unseating of the weakest at every step | 40 machines, of which eight fall to 0.4 Gbit/s: training in that minute | 39% | 86.5% |

**With sums that run ahead, the simulator shows little gain from the columns.** Its deposits are cheap and its rates exact. The two runs on machines had different hosts, and no run of them had the old deal with the new sums.

Among 160 simulated workers on 10 Gbit/s, 30 slow links and a death cost no training in 27 s. The highest lag was 9, and 99% of the slow links' offers counted. Among 24, no fault of the table that was run paused a sound worker, and the lag reached 6 to 13, or 15 for a cut at the leader.

On real processes, eight workers spent 2 to 5% of their time in `commit`, as when calm, while one link fell to 1.4 times the needed rate and a worker then died. The highest lag was 9, and all offers counted. That is one run, on three busy cores.

## Which remedies could go

Each was switched off in turn, under four faults with two seeds.

| remedy | without it | verdict |
| --- | --- | --- |
| Deals every 32 sums, giving stripes back, and a whole new deal for a cell that is a quarter vacant | | Gone, under streaming |
| Unseating the weakest owner at each step of a backlog | Somebody is always last, so it changed the deal at every step of a crowd. | Now at most every 10 s |
| Resting full links while the syncs are behind | Training was the same, and the highest lag 19, 14, 12, 9 for 12, 15, 8, 11. More offers counted in four of six. | Kept. It is also what finds an owner that is short of cores. It is the next to try on machines. |
| The growing bans and patience for owners | No difference beyond the seeds' | Kept, since sums that trainers wait for still give stripes back. |
| Cells, new plans and rests | | Kept. [Parcels](deadlines.md#the-options) would have replaced them, and were not built. |

## The leader's time

Among 1,000 simulated members on a busy machine, the polls took these milliseconds for each sync, in one run each (`fault_table --size 1000 --sync-mb 0.3 --seconds 1.6 calm` plays the same, in about ten minutes). They leave out decoding and the sums' own threads.

| | aim | before | after |
| --- | --- | --- | --- |
| The leader | 60 | 91 | 73 |
| The other eight voters | 15 | 19 to 23 | 19 to 23 |
| The busiest of the rest; the median | 15 | 13; 4.2 | 14; 4.1 |

The choice of voters and the gathered checksums are now remembered, only upward heartbeats carry a subtree's checksums and rates, and a count of voters stops at the majority. **The aims are not met.** A voter polls 40 times for each sync, and each poll builds a state for all of its twenty peers.
The leader's largest parts are the selection, which weighs every member's root, and those same polls. A record has 29 KB here, with short notes, and still has an entry for each member and no summary for a region.

## What failed on the way

- **A fixed rest of 10 s between deals,** unless an owner was overloaded. Where rates wander somebody always is, and eight steps in a row had a new deal.
- **Calling any owner with a large share crowded.** Fast links are given large shares on purpose, so each deal called for the next.
- **Blaming a route if two members could not account for it.** On 40 machines, two slow links in each region broke five routes, and half of the group was muted for 30 s.
- **Unseating before muting.** With no owners left in a region there was no evidence against its route, and one step took five plans.
- **Fetching only from near members.** A whole region can miss the same total, and then waited for itself. A fresh seed found it.
- **Fetching one total at a time on every link.** Later slots' bytes also passed for progress, so a member on real processes trailed by sixteen steps for half a minute.

## What stands in the way

- **Each change of owners or of returning contributors ends the series.** On 40 machines that step takes about 3.3 s for 2 s of training. Letting each slot keep the roles that it began with would mend it.
- **A stream that stands still is waited for** as long as a new plan would cost, which is 3 to 4 s when steps are full.
- **The lag's aim of 12 is met on even links only.** Among uneven ones, slow links and a death reach 12 to 15.
