# Sums in which a bad link or machine costs only its own work

**State.** Nothing of this design is released. Its first step is built, in the commits that [the last section](#what-is-built-and-what-comes-next) names. It mends the black hole, the stop-and-go, the thin uplink and the cut route in the simulator, and the last three on real processes too.
**But beside links that slow to 1 Gbit/s, on real TCP, it is worse than today's sums,** and a review found three more gaps. The benchmark is on main. Every figure is of one run or one seed.

## The problem

Every sync is one round of the whole group. The leader guesses at the cause of a delay from three signals: clogged streams, timed links and a sum that stands still. It has a remedy for each, and forgets most remedies at the next step. So
[a fault that fits no guess](bugs/bad-link-slows-every-sum.md) repeats at every step. And in lock-step a member at 1 Gbit/s needs 0.30 s of every 0.4, so a backlog is hardly repaid, and the next fault goes straight into training.

`python -m benchmarks.group.fault_table` plays faults on the production node, with the product's pace and a model of the trainer. It reproduces the black hole, the stop-and-go and the cut route. **It does not reproduce the collapse on slow links,** or the thin uplink's:
it has no TCP, so no edge is ever cold, and its members know their own rates at once. It has no holders, NAT or screening, and its black hole passes large control messages.

## The design

**A step waits for a holdout only until a deadline, and the next step remembers.**

1. **Get the fact.** A stripe takes six hops: to its owner in the cell, the region and the group, and back. Each member reports the earliest hop by which it lacks a stripe, and from whom. A sender that lacks nothing before that hop has all its inputs. So the fault is
   at one of that edge's ends, whatever its cause. The **holdouts** are a greedy cover of such edges, and the members that are not heard.
2. **Time only the few.** A member's clock runs between two reports that show it to be a holdout, while the step waits for at most a third of the group. So a group that is slow as a whole blames nobody. If nothing moves for 1.7 s, that limit is lifted.
3. **Take the cheapest remedy first.** Each is one new plan.

   | overdue | after | remedy | remembered for |
   | --- | --- | --- | --- |
   | a route between regions, if no one member accounts for what it lacks | the owner's time | Neither region is the root of a stripe. If that leaves no root, the region on most broken routes is **muted**: it only receives. | 15 s, doubling to 120 |
   | an owner | 0.85 s, or as long as the others took | It loses its stripes, and still counts. | 120 s |
   | anybody else | the deadline | The step goes without it. | At its second miss it is named, and rests. |

4. **The trainers set the deadline.** Under streaming it is what they can spare: a fifth of the overlap, less the present lag. `Replica` and the core API wait at least 1.5 s, as long as the others took, and a quarter of the step. A slow *trainer* is no holdout.
5. **A backlog is repaid without the full links.** While nothing is spare, plans leave out the links that the syncs more than half fill. That is what stops a slow receiver from setting the pace.

A resting member fetches the updates at its own pace. Its trial comes after 4 s, doubling to 60, or after 100 times its delay if trainers wait for the sums. Paxos, the audits, the screening, the leases and the native streams do not change.

## The options

At 7B a sync U has 36 MB, and one is due every 0.4 s.

| option | traffic between four regions | verdict |
| --- | --- | --- |
| Mend each case in the present leader | 6 U | Four more guesses beside three. The next kind of fault fits none. |
| **Parcels:** each region closes an immutable sum and sends it to all others, with many syncs open | 12 U, and R(R-1) U for R regions | Only modelled. See below. |
| The same with one open step, and the leader's region as the only root | 6 U | A weak root region sets the pace: twelve lone members send it 11 U. A head that closes is a second leader, with its own rivals. |
| The leader closes after the values have arrived | 6 U | Two more crossings in every healthy step. |
| **Deadlines on the present stripes** | 6 U | Chosen, and built. |

**Why not parcels.** Their gain comes from two things. One is the deadline, which is kept here. The other is that a worker offers sync n + 30 before it has applied sync n, and their model left out all that this breaks:

- A gradient carries the root of the step before it, and the record that uses it holds that root's audit. With many steps open, audits would have to trail the log, in joins, repairs, handovers and recovery too.
- A worker clips, defers or withholds its offer by the screening's memory, and sends it only under its present lease. A held worker's offers in flight would count after its batches had been dealt again.
- A sync that is put off is sent again before the next. That would void every parcel behind it.

This is an argument, and no comparison of two built designs. **Build parcels after all if, once steps 2 and 3 below are built, real processes with four links in 24 at 1 Gbit/s and then a death still pass a lag of 12, or count under 90% of those four members' offers.**

## Rooflines

| limit | arithmetic | |
| --- | --- | --- |
| An owner's link | 2 U each way | 0.06 s at 10 Gbit/s |
| A link that owns nothing | U each way | 0.30 s at 1 Gbit/s, so it repays a backlog at a third of real time |
| A region's uplink | 1.5 U each way; 2 U for each of two roots during a cut | 1.1 and 1.4 Gbit/s |
| A healthy step | four crossings, the bytes, and 0.04 s to apply | 0.26 s of 0.4 |
| One remedy | 0.3 s for reports, 0.85 s of patience, and the sum again | 1.5 s, or 4 steps of lag |

## Figures

**Simulated.** Each fault stays for a minute, among 28 workers on 10 Gbit/s in four regions, with syncs of 36 MB and an overlap of 33 steps. The parcels' model ran 40 s of like faults, and has no control messages, Paxos or time to apply, so its lags are lower bounds.

| fault | sound workers train: 87b1b0e9; step 1 | their offers count | highest lag: both; parcels | U between regions: both; parcels |
| --- | --- | --- | --- | --- |
| none | 100%; 100% | 100%; 100% | 2; 2; 1 | 6.0; 6.0; 12 |
| one worker cannot reach one region | 100%; 100% | 100%; 100% | 5; 5; 1 | 6.1; 6.1; 12 |
| black hole out of a region | **27%**; 100% | **5%**; 100% | **34**; 5; 5 | **169**; 5.2; 9.4 |
| stop and go | 96%; 100% | 100%; 100% | **34**; 14; 3 | 6.4; 6.5; 12 |
| thin uplink | 100%; 100% | 100%; 100% | 9; 9; 3 | 6.2; 6.4; 12 |
| five slow links, then a death | 100%; 100% | 100%; 100% | 10; 7; 5 | 7.6; 6.2; 12 |
| a cut between two regions | 100%; 100% | 100%; 100% | 8; 5; 1 | **30**; 6.2; 12 |
| the same with the leader in one | 100%; 100% | **75%**; **97.5%** | 13; 11 | 9.6; 7.6 |
| 2% loss on far links | 100%; 100% | 100%; 100% | 4; 8 | 6.0; 6.2 |
| stop and go, and the leader dies 3 s later | ; 100% | ; 100% | ; 14 | ; 6.5 |
| a black hole and five slow links | ; 100% | ; 100% | ; 10 | ; 6.3 |

The two columns differ in more than the sums. Step 1 ran on top of the mended election of leaders, and its model of loss holds each stream up for longer.

- Among 160, 30 slow links and then a death gave a lag of 12 at 87b1b0e9, and 10 in an earlier state of step 1. The slow members' offers counted 98 and 85%. With members that do not know their rates, 30 slow links alone gave 20.
- Among eight with syncs of 0.3 MB and an overlap of 8, training rose from 12 to 100% beside the black hole, and from 42 to 99.8% beside the stop-and-go.
- With two equal regions a black hole cost a lag of 7. A muted region is not among the third that may rest, so slow links can rest beside it.
- The leader's polls took 22 ms for a calm sync among 28, before and after. **1,000 members, healthy real groups and `Replica` beside DDP were not timed.**

**On real processes,** with small syncs, earlier states of step 1 passed the four programs that reported these faults. Sound workers trained 97% beside the stop-and-go, 98% beside an unreachable region and 98% beside a cut, once each. Beside the thin uplink they kept 95 to 100% of their pace
in six runs, where they had kept 30%. A still earlier one failed that once.

**Slow links on real processes.** 24 streaming workers ran in four regions at a sixteenth of the size, with clocks slowed three times. Four links fell to 1 Gbit/s, and a worker died 20 s later. Other work shared the six cores, so the runs are not quite alike.

| in each 10 s | highest lag | training lost | sound offers counted |
| --- | --- | --- | --- |
| today's sums | 18, 33, 33 | 2, 14, 19% | 100% |
| step 1 | 20, 19, 33, 33 | 1, 0, **77**, **41%** | **70 to 84%** |

Two runs at an eighth of the size, on busier cores, went the same way. Step 1 found slow members within seconds, and then went on to blame sound members and routes. In one trace, sound owners were holdouts on far hops right after each new deal. So the likely cause is that
**each remedy makes cold edges, which make the next holdouts,** while nothing is spare and the deadline is at its least. Slowed clocks make TCP's start look worse than it is.

## What failed on the way

- **Only the earliest hop of the whole group.** Reports are up to 0.6 s old among 160, so the stalest set the hop, and 15 sound owners lost their stripes. Each edge is now judged by its own sender's report, and only the time between two sightings counts.
- **Lateness alone, with no link's rate.** Owners at 1 Gbit/s were then found only once steps had grown long, and the lag reached 23. Measured rates still move the shares.
- **The period as the deadline,** which needs nothing from the trainer. The group waited for the slow links after a death, and the lag reached 32.
- **The least of the trainers' slack.** A slow member has the most lag, and so would cut its own deadline. It is now a median.
- **A rest of 100 times the delay at once.** A flapping cut then kept a sound member out for 150 s, which a fresh seed found.

## Why it is right, as far as it is

**One history, and counting once.** Only the choice of a plan changes. A total belongs to one plan, whose streams bear its name, and the record names that plan's contributors and the total's hash. A member that a step goes without is `absent`, as a silent one is today.
So its offer goes out with the part's next sync, and its lease has not moved.

**What a voter holds.** It accepts a record only with the whole update. The leader proposes once two thirds of the members hold it, or else, with [a fix](bugs/stalled-sum-is-confirmed-before-it-spreads.md) that step 1 builds on, the voters wait for it to spread. Holders are guests of each plan, as today.

**Outvoted roots and wrong lengths.** A total is proposed only if all its contributors are in the leader's selection. If that lacks a late member's root, it waits, and all rests end. **Screening** runs in `apply`, on the whole group's notes. **The exact check** of the marks is unchanged.

**Traffic.** A member sends and receives about 2 U. Between R regions go 2 (R - 1) U, and further regions than eight share trees. With none named there is one region. A member behind NAT owns nothing, and moves U each way, so a lab of m such members still moves m U.

**`Replica` and the core API** have the same plans, holdouts and memory, with the other deadline. Means under 5 MB and gathers still go whole along the trees, with no deadline within a step. Their links' times feed the same memory.

**Who is named.** The log holds the members that keep missing, and the broken routes. `status` and the metrics show both, and a new leader starts from them.

**Handovers, leaves and joins** do not change. A rest ends when a step cannot end without that member, but one that is still late at the end of a drain loses its unsent work, as today.

**Records of 1,000 members** have 166 KB of notes. A summary for each region cannot replace those: a median of medians is not the group's, and a lease is one worker's. See step 4.

## The review

A model that had not written the design reviewed it and played its own stories. It found no way to fork the history or to count an offer twice.

| finding | answer |
| --- | --- |
| After another's fault, sound members at 1 Gbit/s rest and stay resting: 4% of their offers count, against 100% today. | **Open, and a regression.** A member that fetches is always some steps behind. Letting it try from there changed nothing. It should go on receiving in stripes while it is left out, which is step 2. |
| A black hole *into* a region stopped the syncs, as it does today. | Partly mended: members below a late head were never blamed. Syncs now go on, but the sound train only 73%, and nobody is named. A region that cannot receive should rest, and not be muted. |
| Muting ignores a region's size, and lasts as long as the fault. Ten of twelve members can be muted. [Two cuts](bugs/two-cuts-leave-a-region-out-unnamed.md) leave a region out, unnamed. | Open. Mute by the number of members, give routes growing patience, relay through a third region, and name whoever the records show to be absent. |
| "Nobody is left out for ever" does not hold for a lasting fault. A thin uplink counts in 2% of the syncs, too few for each part to come round within eight rounds. | True. It needs step 3, and a test that does not heal first. If trainers wait, each failed trial doubles the deadline, up to 24 s. |
| A stalled sum was confirmed before it had spread. | It is a bug of today's sums too, and has [its own entry](bugs/stalled-sum-is-confirmed-before-it-spreads.md). |
| Restarts, cells, rests and the timing of links all remain, and `group/` grows by about 700 lines. | True. What goes is `slow_links.py`, the clogged streams and the leader's ladder of guesses. |
| A region with one owner is never named. Heartbeats upward are four times as frequent in a sum that takes over 0.3 s. `Tally.lacks` has no limit. | Open. |
| No new test kills all workers but the holders. | True. |

## Messages and classes

| message | change |
| --- | --- |
| `Tally` | `lacks`, `quiet` and `slack_s` replace `clogged` and `stuck`. |
| `StripePlan` | `remote` names the regions that are no root, and `renewed` the members that get new streams. |
| `Record`, `View` | `apart` has the broken routes. `slow_links` has who is named and who rests. |
| `Contribute` | `slack_s` is the deadline, which is otherwise its `period_s`. |

| pure, under `group/` | decides |
| --- | --- |
| `allreduce/holdouts.py` | Who the sum waits for, which routes are broken, and the way round |
| `leader/deadlines.py` | When that is too long |
| `leader/blame.py`, `leader/latecomers.py` | How long routes, owners and members are done without |
| `leader/remedies.py` | Which remedy a step takes. `leader/proposer.py` drives it. |
| `leader/sum_coordinator.py` | The plans, and when a total may be proposed |
| `allreduce/attempts.py` | What one member follows and reports. The two exchangers drive it. |

## What is built, and what comes next

Three commits are in the history, each on the one before. None is in the tree.

| commit | holds | has passed | has not run |
| --- | --- | --- | --- |
| 770c6207 | [The fix for a stalled sum](bugs/stalled-sum-is-confirmed-before-it-spreads.md). It should be released first. | See its entry. | |
| 57d41e38 | Step 1, with its tests, its pages of the manual, and more faults and options for the benchmark | The linters. Earlier states passed the simulator's and the group's tests, but for two that were then mended, 414 fresh seeds with stripes, and about 170 storms of bad links. On real sidecars a rested worker's samples counted once, and nothing was held back. | The whole suite, `tests/faults` and the rest of `tests/torch`. Its test on real sidecars ran once. |
| ba37a911 | A trial against the cold edges: three times the patience after a new deal, and new streams only if nothing moves | The linters | Anything else. It will probably fail the tests that bound a gap. |

Four of those storms first failed through an error in the benchmark's thin uplink, and passed once that was mended. Step 1 changes these tests, which want a second reader:

- A leader whose small update takes 0.53 s of a period of 0.4 is now named, where `test_slow_links.py` asked that it was not. That was the thin uplink's bug.
- Tests that replaced a rule of the old leader now replace the rule that took its place. The test of clogged streams asks whether they stand still.
- The simulator's streams carry one stripe at a time, and take back those of a sum that is given up, as real ones do.

Steps 1 to 3 should be released together. The rows share no file, except that step 3 needs the command that step 2 lands first.

| step | files | removes | done when |
| --- | --- | --- | --- |
| **1. Deadlines,** finished | `leader/`, `allreduce/holdouts.py` | | The review's open rows are closed. On quiet cores, the run with four slow links blames nobody else. |
| **2. An offer travels once, and a late member still receives** | `allreduce/attempts.py`, a new `allreduce/depot.py`, `io/exchanger.py`, `io/sum_job.py`, the simulator's exchanger | `continues`, `route`, `is_revised`, the early exchange | A new plan sends only the stripes whose owner has changed. A member at 1 Gbit/s counts again within a round of a fault. |
| **3. Streaming stages each sync** | `torch/schemes/streaming/{early,sync_thread,pace}.py`, `outer/outbox.py`, `updates/gradients.py` | `outer/packing.py`, `wanted_syncs` | An uplink of a third of the rate counts in a quarter of the syncs, and every part comes round. |
| **4. Plain notes as rows** | `outer/{header,screening,dealer}.py`, `data/lending.py` | | 1,000 members need under 15 ms each. |
| **5. The measuring stick** | `benchmarks/group/streamed/`, `benchmarks/fleet/` | | The table has cold edges, links of 1 to 25 Gbit/s and holders, and shows the collapse that real processes do. Do this first. |

**Step 1.** Remedies should open as few edges as they can. A vacant seat moves few stripes, but a cell that has lost a quarter of its shares is dealt anew, and small cells soon have. Never blame an edge in its first plans, and warm the next deal's edges before it is used.

**Step 2.** A command `Stage(ticket, weight, payload)` hands over one sync's offer, with no step. Its stripes go at once to the owners of the last plan. Stripes are cut by the offer's length, so they do not depend on how many syncs a step has.
A `Contribute` names a ticket for each of its syncs, or none, and the member tells its owners that list. An owner keeps at most ten offers of each sender, and adds those that the plan and the lists name. The marks catch any mismatch. A notice `Shipped(ticket)` says that an
offer has left. Float32 sums that trainers wait for are still added as they land. A member that is left out stays a receiver, whom nobody waits for, and its owners keep its totals queued for a few steps.

**Step 3.** A member that is named stages its next offer only when the last is `Shipped`, for the sync that will be due by then, and prefers the parts with most unsent work. It names only shipped offers. So no step waits for its uplink, and it need not rest.

**Step 4.** Nearly every note says the same: a trusted worker, an offer in line, a lease that moved on. Give those a row of fixed width, and judge and settle them with array operations. Any other note takes today's path.
A seeded test must show both paths to give the same state. This has not been tried, and `benchmarks/group/sampler.py` should first say where a member's 38 ms go.
