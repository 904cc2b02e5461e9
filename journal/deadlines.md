# Sums in which a bad link or machine costs only its own work

This is the leader's side: whom a step waits for, and what it does about the rest. [Offers travel once](offers-travel-once.md) is the data path. The figures here are of both together.

## The problem

Every sync is one round of the whole group. The leader used to guess at the cause of a delay from three signals: clogged streams, timed links and a sum that stands still. It had a remedy for each, and forgot most remedies at the next step. So
[a fault that fitted no guess](bugs/bad-link-slows-every-sum.md) came back at every step. And in lock-step a member at 1 Gbit/s needs 0.30 s of every 0.4, so a backlog was hardly repaid, and the next fault went straight into training.

On 160 rented machines with links of 0.2 to 2.3 Gbit/s, and no planted fault, workers trained for 9 to 17% of the time. One sum was begun seven times, and each restart came just before it would have ended.

## The design

A member has up to three parts in a sum. **Two are safe by construction. The third needs a guess, so that guess is made seldom.**

| part | if it is late | cost of a wrong guess |
| --- | --- | --- |
| It **receives** the total. | Nobody waits. The leader proposes once two thirds hold it, and the owners keep it queued for the rest. | None |
| It **contributes**. | At a deadline the step goes without it. It stays a receiver, so no edge changes. | Its offer goes with a later sync. |
| It **owns** stripes. | It is unseated, which opens cold edges and loads the other owners. | About 1.5 s for everybody, and the next holdouts |

1. **Get the fact.** A stripe takes six hops: to its owner in the cell, the region and the group, and back. Each member reports the earliest hop by which it lacks a stripe, from whom, and whether bytes are arriving. A sender that lacks nothing before that hop has all its inputs.
   So the fault is at one of that edge's ends, whatever its cause. The **holdouts** are a greedy cover of such edges, and the members that are not heard.
2. **Time only the few.** A member's clock runs between two reports that show it to be a holdout, while the step waits for at most a third of the group. So a group that is slow as a whole blames nobody. If nothing at all moves for 1.7 s, that limit is lifted.
3. **Take the cheapest remedy first.** Each is one new plan.

   | overdue | after | remedy | remembered for |
   | --- | --- | --- | --- |
   | a route between regions, if no few members account for what it lacks | its owners' time | Neither region is the root of a stripe. If no region reaches all, the fewest members are **muted**: they only receive. | 15 s, doubling to 120. If its heartbeats fail too, at once and for as long as they do. |
   | an owner that stands still, or holds up its own cell | 0.85 s and the step's period | It loses its stripes, and still counts. | 30 s, doubling to 240 |
   | an owner whose full uplink cannot carry its share | 0.85 s | The same | |
   | an owner that is late only on far edges that move | four times as long | The same | |
   | anybody else | the deadline | The step goes without it. | At its second miss it is named, and rests. |

4. **Remedies cannot feed on each other.** Each unseating makes the next wait 1.5 times as long, for 30 s. At most a fifth of a region stays unseated. No link counts as more than twice its region's usual one, and rates call for a new deal only if an owner is pressed.
5. **The trainers set the deadline.** Under streaming it is a fifth of the overlap less the present lag, and at least the step's period, since a member that needs no longer adds no lag. `Replica` and the core API wait at least 1.5 s, as long as the others took, and a quarter of the step. A slow *trainer* is no holdout.
6. **A backlog is repaid without the burdens.** Once nothing is spare, a member is unseated, and then rests, if the step has waited for it and either its link is nearly full or it alone has caused a sixth of the last 10 s.

Whoever the last step went without is tried in the *first* plan of a later one, once it lacks no record older than 1.6 s. That step waits for it to draw level. A rest lasts 4 s, doubling to 60, or 100 times the delay if trainers wait for the sums.
Members with full links are leaves of the control trees, and children bypass a parent that the plan goes without. Paxos, the audits, the screening and the leases have not changed.

## The options

At 7B a sync U has 36 MB, and one is due every 0.4 s.

| option | traffic between four regions | verdict |
| --- | --- | --- |
| Mend each case in the old leader | 6 U | Four more guesses beside three. The next kind of fault fits none. |
| **Parcels:** each region closes an immutable sum and sends it to all others, with many syncs open | 12 U, and R(R-1) U for R regions | Only modelled. Its lags were 1 to 5. See below. |
| The same with one open step, and the leader's region as the only root | 6 U | A weak root region sets the pace: twelve lone members send it 11 U. A head that closes is a second leader, with its own rivals. |
| The leader closes after the values have arrived | 6 U | Two more crossings in every healthy step. |
| Deadlines alone, in 57d41e38 | 6 U | It mended four faults, and lost up to 77% of training beside slow links on real TCP. ba37a911 was a trial of more patience. |
| **Deadlines, deposits and late receivers** | 6 U | Chosen. |

**Why not parcels.** Their gain comes from a deadline, from offers that travel ahead of the log, and from receivers that go at their own pace. All three are kept here. What is not kept is that a worker's sync n + 30 *counts* before it has applied sync n. Their model left out all that this breaks:

- A gradient carries the root of the step before it, and the record that uses it holds that root's audit. With many steps open, audits would have to trail the log, in joins, repairs, handovers and recovery too.
- A worker clips, defers or withholds its offer by the screening's memory, and sends it only under its present lease. A held worker's offers in flight would count after its batches had been dealt again.
- A sync that is put off is sent again before the next. That would void every parcel behind it.

A late owner needs a guess there too. This is an argument, and no comparison of two built designs.

## Rooflines

| limit | arithmetic | |
| --- | --- | --- |
| An owner's link | 2 U each way | 0.06 s at 10 Gbit/s |
| A link that owns nothing | U each way | 0.30 s at 1 Gbit/s, so it repays a backlog at a third of real time |
| A region's uplink | 1.5 U each way; 2 U for each of two roots during a cut | 1.1 and 1.4 Gbit/s |
| A healthy step | four crossings, the bytes, and 0.04 s to apply | 0.26 s of 0.4 |
| A silent owner's death | 1.05 s of silence, 0.5 s to open edges, and a slow start each way | 2.6 s, or 7 steps of lag |

## The measuring stick

`python -m benchmarks.group.fault_table` plays faults on the production node, with the product's pace and a model of the trainer. At first it had no TCP, and deadlines alone looked perfect in it. It now has cold edges, queues that overflow, rates that are measured
roughly, holders, and links of 1 to 25 Gbit/s. In it, deadlines alone trained 69% beside four slow links and a death, and blamed six sound members, as on real processes. Its fault `noisy` imitates rented machines, and `--no-deadlines` is the control.
It has no screening, no cost of computing, and its black hole passes large control messages. `benchmarks/adapter/torch_links.py` plays the same faults on real processes.

## Figures

**Simulated.** Each fault stays for a minute, among 24 workers on 10 Gbit/s in four regions, with syncs of 36 MB and an overlap of 33 steps. Each cell has one seed of the old sums, at 485f73b7, and then one of these. Rows with a star ran the old sums on a slightly harsher model of cold edges.

| fault | sound workers train | their offers count | the others' | highest lag | U between regions |
| --- | --- | --- | --- | --- | --- |
| none* | 100%; 100% | 100%; 100% | | 2; 2 | 6.0; 6.0 |
| one worker cannot reach one region | 100%; 100% | 100%; 100% | 100%; 100% | 9; 10 | 6.1; 6.1 |
| a black hole out of a region* | **28%**; 100% | **6%**; 100% | 0%; 0% | **34**; 10 | **140**; 5.1 |
| a black hole into one* | **23%**; 100% | 100%; 100% | ; 1% | **34**; 17 | **80**; 4.0 |
| stop and go | **84%**; 100% | 100%; 100% | 100%; 11% | **34**; 18 | 6.4; 6.1 |
| an uplink of a third of the needed rate* | 100%; 100% | 100%; 100% | 0%; 20% | 14; 13 | 6.2; 6.0 |
| four links at 1 Gbit/s, then a death | 100%; 100% | 100%; 100% | 100%; 95% | 16; 12 | 6.2; 6.1 |
| links of 1 to 25 Gbit/s, then a death | 95%; 100% | 100%; 100% | 100%; 100% | **34**; 10 | 7.7; 6.0 |
| `noisy`: a backlog, rates that wander, stalls | **73%**; 96% | 98.1%; 99.6% | | **34**; **34** | 12; 7.0 |
| a cut between two regions | 100%; 100% | 100%; 100% | | 13; 8 | **26**; 6.0 |
| the same with the leader in one* | 100%; 100% | 99.0%; 98.7% | | 11; 8 | **26**; 6.2 |
| two cuts* | 100%; 100% | 100%; 100% | 0%; 0% | 11; 9 | **28**; 10 |
| a lost region*; the leader's death* | 100%; 100% | 100%; 100% | | 5; 6 and 8; 7 | |
| 2% loss on far links* | 100%; 100% | 100%; 100% | | 5; 5 | 6.1; 6.0 |

- With five holders, the slow links and the death gave a lag of 14, and the slow members' offers counted 54% in 40 s. The black hole gave 11.
- The row of loss is of 30 s. A model that stopped a stream for each stripe's repairs gave 86% and a lag of 34, which real TCP did not bear out.
- A region that receives nothing keeps pulling the state again in the simulator, so at the end of that minute only its routes were named.
- Among 160, 30 slow links and a death gave 100% and a lag of 14 in an earlier state, and among 48 a lag of 9 in a later one.
- The leader's polls take 16 ms for a calm sync among 24, against 14 before. Among 200 they took 40 ms, the busiest other member's 14 and the median one's 3.6. **1,000 were not run,** and would need well over the 60 ms that were aimed at.

**On real processes,** with slowed clocks on three shared cores. Each is of one run.

| case | old sums | these |
| --- | --- | --- |
| 16 workers at a sixteenth of the size. Two links fall to 1 Gbit/s, and a worker dies 20 s later: highest lag in each 10 s | 21, **33, 33**, 30 | 11, 11, 6, 3 |
| ... time in `commit`. The new sums ran beside a test, on cores that were full most of the time, and had lost 20% before the fault. | 1, 8, **24**, 8% | 16, 7, 6, 3% |
| ... the same on quieter cores, in an earlier state | | 2, 1, 1, 0%; lag 14 |
| ... the slow members' offers | 100% | 56, 52, 86, 100% |
| 12 workers, of which one stops and goes: highest lag in each 10 s; syncs in 20 s, of 50 | 18, 31; 9 | 9, 23; 41 |
| 8 workers at an eighth of the size, 2% loss on far links: training lost; highest lag | 1%; 3 | 1%; **6** |

**Healthy sums that trainers wait for,** among twelve members in four regions (`benchmarks/group/sums.py`), in turn on 32 quiet AMD EPYC cores. One run of 87b1b0e9 had a starved host, and is left out. **At 37 MB they are 9% slower,** which was not traced. `Replica` was not timed beside DDP.

| update | 87b1b0e9, ms | now, ms |
| --- | --- | --- |
| 0.25 MB | 153, 156 | 154, 157, 158 |
| 37 MB | 267, 269 | 300, 287, 295 |
| 150 MB | 742, 775 | 846, 765, 785 |

The four programs that first reported these faults pass. They ran at once on three cores: the sound workers trained 91% beside the stop-and-go, 89% beside the cut and 98% beside the unreachable region, and kept their pace beside the thin uplink.

**On 40 rented machines** in four regions, with syncs of 14 MB and links of 0.4 to 2.6 Gbit/s, where an owner needs 0.6. Each is of one run.

| state | training |
| --- | --- |
| Before the remedies were made rare | 43% while 28 joined, and 40% for good |
| After that: 39 join; calm | 93 to 95%; 94.6%, with 99.9% of the offers and nobody blamed |
| ... a cut between two regions | 70 to 78% for 40 s. Seven of one region's ten had lost their stripes. |
| ... seven links fall to 0.4 Gbit/s | 11 to 55% for 50 s. The first remedy came after 27 s. |

Those two led to the last changes: a full link is timed by its mean over half a second, half of a region keeps equal shares, and failed heartbeats start a detour at once. On one machine the fallen links then lost their stripes after 1.6 s.

**On 160 such machines,** at 13832e6a, calm training rose from 9 to 86%. It was 55% with 30 links at 0.4 Gbit/s and a death, 66% through a cut, and 91% through a lost region. **The aim of 97% is not met.**
Every step carried the most syncs that it may, and took 1.8 s of its 2, so nothing was spare for a fault. [Sums that run ahead](sums-ahead-of-the-log.md) mended that. See [where the time goes](where-the-time-goes.md).

Of 2,700 fresh seeds with stripes, four failed. One was a founder behind NAT that was made to rest, which is mended. Two passed on later code, and were not traced. In 41007339 a joiner is stopped where it could have been repaired, long after its last sum.

## What each change gave

Each is of one seed or run, on the state of its day.

| change | case | before | after |
| --- | --- | --- | --- |
| Far edges that move hardly accuse; wait for a link that keeps pace | Simulated: 4 links of 24 at 1 Gbit/s, and a death | 69% trained, 6 sound members named | 100%, none; highest lag 29 |
| Deposits, and nobody waits for a receiver | The same | lag 29; 59% of the slow links' offers | 8; 100% |
| Only the way up times a link; only its own cell accuses an owner | Real: 2 of 16 at 1 Gbit/s, and a death | 3 sound members rested; lag 22 | none; 14 |
| One fall corrects all timed rates; no timing of routes in flight | Simulated: links of 1 to 25 Gbit/s, among 64 and then 48 | lag 22; 44% of the slow links' offers | 12; 100% |
| A muted region is not waited for | Simulated: a black hole into a region | 46% trained | 100% |
| A wait is divided among those that cause it | Simulated: `noisy`, with five times fewer stalls after | 20 sound members named | 1 |

## What failed on the way

- **Lateness on any edge as evidence against an owner.** A new deal's far edges need over a second, so their owners were unseated, which made further cold edges. In one real trace a harmless deal at the 32nd sum began this, and one step took six plans.
- **Lateness on far edges that are warm.** Large steps and busy cores make some late in every sum.
- **The time that a member takes to receive** as its link's rate. One slow owner makes its whole cell look slow, and three sound members rested for it.
- **The best sample of 50 ms as a full link's rate.** Acknowledgements come in bursts, so it was two or three times too high in the lab. That is probably why seven capped machines kept their stripes for 27 s.
- **Timing a slow route while it is in flight.** The tail of any large sum looks like one. Among 160 it cut a sound region out in four waves. A moving route is now blamed only when its owners are overdue.
- **A patience of 0.85 s for a step of any size, and bans of 120 s for up to half the group.** On 40 rented machines every step had two to four plans, until 25 members owned nothing and training was at 40%. Lateness of a second or two is noise there.
- **Giving up on a contributor because it lacks a record,** in the middle of a step. It voided plans that would have ended.
- **Counting a wait in full against each of its holdouts.** A third of a noisy group came to rest.
- **Shedding every full link once nothing is spare,** before the step has waited for it. A resting link shows no rate, so one that was timed low by mistake was shed again at each trial. Never shedding kept the lag at 19 on real processes.
- **Proposing ahead of the last third without deposits.** A slow link then receives and sends in turn, and misses its deadline.
- **Only the earliest hop of the whole group.** Reports are up to 0.6 s old among 160, so the stalest set the hop, and 15 sound owners lost their stripes.
- **Lateness alone, with no link's rate.** Owners at 1 Gbit/s were then found only once steps had grown long, and the lag reached 23.
- **The least of the trainers' slack.** A slow member has the most lag, and so would cut its own deadline. It is a median.
- **A rest of 100 times the delay at once.** A flapping cut then kept a sound member out for 150 s, which a fresh seed found.

## Why it is right

**One history, and counting once.** Only the choice of a plan changes. A total belongs to one plan, whose streams bear its name, and the record names that plan's contributors and the total's hash. A member that a step goes without is `absent`, as a silent one is.
So its offer goes out with the part's next sync, and its lease has not moved.

**What a voter holds.** It accepts a record only with the whole update. The leader proposes once two thirds of the members hold it, or else [the voters wait for it to spread](bugs/stalled-sum-is-confirmed-before-it-spreads.md). Holders are guests of each plan.
A test kills every worker at eight moments of a step, beside slow workers and a slow holder, and finds each confirmed step at the holders.

**Outvoted roots and wrong lengths.** A total is proposed only if all its contributors are in the leader's selection. If that lacks a late member's root, it waits, and all rests end. **Screening** runs in `apply`, on the whole group's notes. **The exact check** of the marks is unchanged.

**Traffic.** A member sends and receives about 2 U. Between R regions go 2 (R - 1) U, and further regions than eight share trees. With none named there is one region. A member behind NAT owns nothing, and moves U each way, so a lab of m such members still moves m U.

**`Replica` and the core API** have the same plans, holdouts and memory, with the other deadline. They wait for the last receivers as before. Means under 5 MB and gathers still go whole along the trees, with no deadline within a step. Their links' times feed the same memory.

**Who is named.** The log holds the members that keep missing, those whose uplinks carry only some offers, those that the leader cannot reach, and the broken routes. `status`, the metrics and two alerts show them, and a new leader starts from them.

**Handovers, leaves and joins** have not changed. A rest ends when a step cannot end without that member, but one that is still late at the end of a drain loses its unsent work, as before.

## The review

A model that had not written the design reviewed its first state, and played its own stories. It found no way to fork the history or to count an offer twice. The present code has had no such review.

| finding | answer |
| --- | --- |
| After another's fault, sound members at 1 Gbit/s stayed resting: 4% of their offers counted. | They go on receiving in stripes, and a step waits for them once they are near. |
| A black hole *into* a region stopped the syncs. | Nobody waits for a muted region, and a leader in one hands over. |
| Muting ignored a region's size. | The fewest members are muted. |
| Two cuts left a region out, unnamed. | It is named, with both routes. [It now counts through a relay](bugs/two-cuts-leave-a-region-out.md). |
| A thin uplink counted in 2% of the syncs. | It limits itself, and counts in a fifth to a quarter. |
| A region with one owner was never named. | Routes whose heartbeats fail are named, whatever crosses them. One that only drops large packets between lone members shows as slow links. |
| `Tally.lacks` had no limit, and went to every peer. | It has one, and goes only upward. Heartbeats upward are still four times as frequent in a sum that takes over 0.3 s. |
| No test killed all workers but the holders. | One does. |
| Restarts, cells and rests remain, and `group/leader/` grows by 600 lines. | True. What went is the clogged streams, the ladder of guesses and the early sum. |

## Classes

| pure, under `group/` | decides |
| --- | --- |
| `allreduce/tallies.py`, `allreduce/holdouts.py` | What each member reports, and who the sum waits for |
| `leader/deadlines.py` | When that is too long |
| `leader/owners.py`, `leader/detours.py`, `leader/latecomers.py` | How long owners, routes and members are done without |
| `leader/link_delays.py`, `leader/link_rates.py`, `allreduce/cell_planner.py` | The links' rates, and when they call for a new deal |
| `leader/remedies.py` | Which remedy a step takes |
| `leader/sum_coordinator.py` | The plans, and when a total may be proposed |

## What is left

[Steady deals](steady-deals.md) has since changed when owners change and when a route is blamed, and has what stands in the way now.

1. **A change of owners costs a second of cold edges,** and a new leader repeats the far hops of the sum that it finds under way.
2. **A region that is slow as a whole** sets the pace, or is muted. Its members could offer to fewer syncs, as a thin uplink does.
3. **Far hops** are [overlapped with the steps before](sums-ahead-of-the-log.md) again. The lag under loss has not been timed since.
