# Sums in which a bad link or machine costs only its own work

**State.** The benchmark is on main. Step 1 of the [build order](#build-order) is a prototype on the branch `sums`, and runs in the simulator's production node. It has
not run on real processes. Steps 2 to 5 are not built. Figures are simulated unless marked, with one seed each.

## The problem

Every sync is one round of the whole group. The leader guesses at the cause of a delay from three signals: clogged streams, timed links and a sum that stands still. It has
a remedy for each, and forgets most remedies at the next step. A fault that fits no guess repeats at every step. On real processes the sound workers trained for 20 to 29% beside
one worker that could not reach one region, 30 to 75% beside a black hole, 80% beside a machine that stops and goes, and 30% beside a thin uplink.

`python -m benchmarks.group.fault_table` plays such faults on the production node, with the product's pace and a model of the trainer. It reproduces the black hole, the stop-and-go and the cut
route. It does not reproduce the collapse after 30 links slow down, or the thin uplink's: its links have no TCP, and its members know their own rates at once.

## The design

**A step waits for a holdout only until a deadline, and the next step remembers.** It has four rules.

1. **Get the fact.** Each member reports the earliest hop by which it lacks a stripe, and from whom. A stripe takes six hops: to its owner in the cell, the region and the group,
   and back. At the earliest hop at which anybody lacks anything, every sender has all its inputs. So what is lacking there is the fault of that edge's ends, whatever the cause. The **holdouts**
   are a greedy cover of those edges, and the members that are not heard.
2. **Time only the few.** A member's clock runs while it is a holdout, the holdouts are at most a third of the group, and no trainer is awaited. So a group that is slow as a whole blames nobody.
3. **Take the cheapest remedy first.** Each is one new plan.

   | overdue | after | remedy | remembered for |
   | --- | --- | --- | --- |
   | a route between regions, if no one member accounts for what it lacks | the owner's time | Neither region is the root of a stripe. If that leaves no root, the region on most broken routes is **muted**: it only receives. | 15 s, doubling to 120 |
   | an owner | 0.85 s, or as long as the others took | It loses its stripes, and still counts. | 120 s |
   | anybody else | the deadline | The step goes without it. | At its second miss it is named, and rests. |

4. **The trainers set the deadline.** Under streaming it is what they can spare: a sixth of the overlap, less the present lag. `Replica` and the core API wait at least 1.5 s, as long as the others took,
   and a quarter of the step. A slow *trainer* is no holdout. Its own sidecar judges it, as today.

A resting member is not waited for, and fetches the updates at its own pace. Its trial comes after 4 s, doubling to 60, or after 100 times its delay if trainers wait for the sums.

The log, Paxos, the audits, the screening, the leases and the native streams do not change. Nor does a healthy step: the same plan, routes and crossings.

## The options

At 7B a sync U has 36 MB, and one is due every 0.4 s.

| option | traffic between four regions | lag when calm, steps | verdict |
| --- | --- | --- | --- |
| Mend each report's case in the present leader | 6 U | 1 | Four more guesses beside three, in 716 lines that already have a dozen exceptions. The next kind of fault fits none. |
| Each region closes an immutable parcel and sends it to all others, with many syncs open | 12 U, and R(R-1) U for R regions | 1, in a model | See below. |
| The same with one open step, and the leader's region as the only root | 6 U | 2 to 3, reasoned | A weak root region sets the pace: twelve lone members send it 11 U. A head that closes is a second leader, with its own election and rivals. |
| The leader closes after the values have arrived | 6 U | 2 to 3, reasoned | Two more crossings in every healthy step. A plan made in advance is wrong only when somebody is late. |
| **Deadlines on the present stripes** | 6 U | 1 | Chosen. |

**Why not parcels closed by regions.** A model of them lost no training under any fault tried, with a lag of at most 7 steps. Its gain comes from two things. One is the deadline, which is kept here. The other is
that a worker offers sync n + 30 before it has applied sync n, and the model left out all that this breaks:

- A gradient carries the root of the step before it, and the record that uses it holds that root's audit. With many steps open, a record is decided before anybody has the state. Audits would have to trail the log, in joins, repairs, handovers and recovery too.
- A worker clips, defers or withholds its offer by the screening's memory, and sends it only under its present lease. Thirty offers in flight would be made on stale answers. A held worker's would count after its batches had been dealt again.
- A sync that is put off is sent again before the next. That would void every parcel behind it.

Those are the parts that have had most of the bugs that lose data. The overlap is 13 s, so the targets do not need them changed: a fault may cost a few seconds of lag, *once*. What must go is paying at every step.

**What this gives up.** A remedy still begins the sum again, at most once for each member and rung. A dead contributor's values have to leave every stripe anyway, so parcels would save only the first hop: 0.06 s for each sync at
10 Gbit/s. Step 2 saves that hop too. Cells stay, as the table of who owns what, since they bound the connections. Rests stay, as the one consequence of being late. What goes is every guess at a cause.

## Rooflines

| limit | arithmetic | |
| --- | --- | --- |
| An owner's link | 2 U each way | 0.06 s at 10 Gbit/s |
| A link that owns nothing | U each way | 0.30 s at 1 Gbit/s, so it repays a backlog at a third of real time |
| A region's uplink | 1.5 U each way; 2 U for each of two roots during a cut | 1.1 and 1.4 Gbit/s |
| A healthy step | four crossings, the bytes, and 0.04 s to apply | 0.26 s of 0.4 |
| Noticing a holdout | reports climb at 0.2 s a level; a cold edge may need 0.85 s | about 1.2 s |
| One remedy | that, and the sum again | 1.5 s, or 4 steps of lag |
| The longest wait that streaming chooses | a sixth of the overlap, and one remedy | 10 steps of 33 |

## Why it is right

**One history, and counting once.** Only the choice of a plan changes. A total belongs to one plan, whose streams bear its name, and the record names that plan's contributors and the total's hash. Paxos decides
one record for each step. A member that a step goes without is `absent`, as one that is silent is today. So its offer goes out with the part's next sync, and its lease has not moved. A wrong blame costs time and defers work.

**What a voter holds.** It accepts a record only with the whole update, as today. The leader proposes once two thirds of the members hold it, so at most a third may rest. Holders are guests of each plan, and if only they vote, a majority
of them has every decided update while all workers die. One or two regions are no special case, since nothing counts regions. With two, a broken route mutes its sending end.

**Outvoted roots and wrong lengths.** A plan's total is proposed only if all its contributors are in the leader's selection, which is made from every description that has come. If the selection lacks a late member's root, it waits, as for a silent one, and all
rests end. **Screening** runs in `apply`, on the whole group's notes. **The exact check** is the sum of the contributors' marks, and no total is used without it.

**A step ends.** Each new plan has one more broken route, one owner fewer or one contributor fewer, and none comes back within a step. If nothing moves for 1.7 s, the limit of a third is lifted, and the streams are replaced. The last plan has the leader's gradient alone.

**Nobody is left out for ever.** Every rest, lost seat and broken route ends by a timer, and the next step tries it. If trainers wait, each failed trial doubles that member's deadline, up to 24 s, so a slow link counts in its trials. Under streaming a trial gets
the spare 2.2 s, which suffices for one sync from 0.15 Gbit/s. But such a member counts in only a few syncs, too few for each part to come round within eight rounds. It then starts again, and with a sampler its batches go to others. Step 3 mends that.

**Traffic is bounded.** A member sends and receives about 2 U. Between R regions go 2 (R - 1) U, and further regions than eight share trees. With none named there is one region. A member behind NAT owns nothing, dials its owners, and moves U each way.
So a lab of m such members still moves m U, as today. A region whose owners have all lost their stripes does too, which is why a route is blamed before its ends, and a muted region keeps its owners as relays.

**Cuts and black holes.** With A and B cut apart, the roots are in C and D, and everybody counts. If the leader is in A, a mediator takes over first. A black hole out of B breaks three routes, so B is muted, and still gets the totals. Two cuts that leave
no region joined to all others mute one region, although a longer path exists. A member in another region's cell that is late there is tried in the next region's.

**`Replica` and the core API** have the same plans, holdouts and memory, with the other deadline. Means under 5 MB and gathers still go whole along the trees. There the fact is each payload's time on its edge, and it feeds the same memory. A healthy step sends no further message, so it is no slower.

**Who is named.** The log holds the members that keep missing, and the broken routes. So any worker's `status` can show both, and a new leader starts from them. Lost seats travel in the plans.

**Handovers, leaves and joins.** A handover ends on an audit, and its last steps carry what trainers have yet to send. A rest ends when a step cannot end without that member, but a member that is still late at the drain's end loses its unsent work, as today. A leaver is
removed by a record, which makes a new plan. A newcomer is a guest and then a contributor, and a joiner's catching up reads only the log.

**Records of 1,000 members.** The sums add nothing to a record, which has 166 KB of notes there. A summary for each region cannot replace those: a median of medians is not the group's, and a lease is one worker's. What can shrink is the cost of a plain note. See step 4.

## Figures

Each fault stays for a minute, among 28 workers in four regions with syncs of 36 MB and the default overlap of 33 steps. Each cell has 87b1b0e9, and after the arrow a first prototype of step 1.

| fault | sound workers train | their offers count | highest lag | U between regions | named |
| --- | --- | --- | --- | --- | --- |
| none | 100% | 100% | 2 → 2 | 6.0 | |
| one worker cannot reach one region | 100% | 100% | 5 → 5 | 6.1 | no |
| black hole out of a region | **27%** → 100% | **5%** → 100% | 34 → 5 | **169** → 5.1 | no → yes |
| stop and go | 96% → 100% | 100% | **34** → 14 | 6.4 → 7.0 | no → yes |
| thin uplink | 100% | 100% | 9 → 16 | 6.2 → 6.7 | yes |
| five slow links, then a death | 100% | 100% | 10 → 10 | 7.6 → 6.3 | |
| a cut between two regions | 100% | 100% | 8 → 5 | **30** → 6.2 | |

Among eight workers with syncs of 0.3 MB and an overlap of 8, training rose from 12 to 100% beside the black hole, from 42 to 99% beside the stop-and-go, and from 21 to 100% with the leader's region cut from another.
Among 160 at 87b1b0e9, 30 slow links and then a death gave a lag of 12. The leader's polls took 33 ms for a calm sync, and the median member's 2.5.

## The review

A model that had not written the design reviewed it. It found no way to fork the history or to count an offer twice. It did find that a black hole into a region stops the syncs, that sound members at 1 Gbit/s are left resting after
another's fault, and that a muted region is left out for as long as its route is broken. On real processes the prototype also blames sound members beside slow links. So it must not be released as it is.

## Messages and classes

| message | change |
| --- | --- |
| `Tally` | `lacks`, `quiet` and `slack_s` replace `clogged` and `stuck`. |
| `StripePlan` | `remote` names the regions that are no root. |
| `Record`, `View` | `apart` has the broken routes. `slow_links` has who is named and who rests. |
| `Contribute` | `spare_s` moves the deadline, which is otherwise its `period_s`. |
| `Headway` | `awaited`, from the `Circuit`, replaces `clogged` and `stuck`. |

| pure, under `group/` | decides | driven by |
| --- | --- | --- |
| `allreduce/holdouts.py` | Who the sum waits for, which routes are broken, and the way round | the coordinator |
| `leader/deadlines.py` | When that is too long | the coordinator |
| `leader/blame.py`, `leader/latecomers.py` | How long routes, owners and members are done without | the coordinator |
| `leader/sum_coordinator.py` | The plans, and when a total may be proposed | `leader/proposer.py` |
| `allreduce/attempts.py` | What one member follows and reports | `io/exchanger.py`, `lab/simulator/exchanger.py` |

## Build order

Each step is whole by itself. Steps 2 to 5 follow step 1, and can be built side by side.

| step | files | removes | done when |
| --- | --- | --- | --- |
| **1. Deadlines** | The classes above | `leader/slow_links.py`; the coordinator's `_escalate`, `_culprit`, `_clogging`, `_cut_laggard`, `_avoid_link` and `_mends_delay`; the sum through the leader; the size under which no link is blamed | The table's targets hold in the simulator, and the four programs pass on real processes. |
| **2. An offer travels once** | `allreduce/attempts.py`, a new `allreduce/depot.py`, `io/exchanger.py`, `io/sum_job.py`, the simulator's exchanger | `continues`, `route`, `is_revised`, the early exchange | A new plan sends again only the stripes whose owner has changed. |
| **3. Streaming stages each sync** | `torch/schemes/streaming/{early,sync_thread,pace}.py`, `updates/gradients.py` | `outer/packing.py`, `wanted_syncs` | An uplink of a third of the rate counts in a quarter of the syncs, and every part comes round. |
| **4. Plain notes as rows** | `outer/{header,screening,dealer}.py`, `data/lending.py` | | 1,000 members need under 15 ms each. |
| **5. Operators, and real machines** | `node/status.py`, `ops/`, `cli/`, `benchmarks/fleet/` | The words "slow link" for a member that is late | The last target, on 160 machines. |

**Step 2.** A command `Stage(ticket, weight, payload)` hands over one sync's offer, with no step. Its stripes go at once to the owners of the last plan. Stripes are cut by the offer's length, so they do not depend on how many syncs a step has.
A `Contribute` names a ticket for each of its syncs, or none, and the member tells its owners that list. An owner keeps at most ten offers of each sender, and adds those that the plan and the lists name. The marks catch any mismatch. A notice `Shipped(ticket)` says that an
offer has left. Float32 sums that trainers wait for are still added as they land, and sent again for a new plan. Land the command first, joining the offers in the node, so that step 3 need not wait.

**Step 3.** A member that is named stages its next offer only when the last is `Shipped`, for the sync that will be due by then, and prefers the parts with most unsent work. It names only shipped offers. So no step waits for its uplink, and it need not rest.

**Step 4.** Nearly every note says the same: a trusted worker, an offer in line, a lease that moved on. Give those a row of fixed width, about 40 bytes and 24 for each further sync, and judge and settle them with array operations. Any other note takes today's path.
A seeded test must show both paths to give the same state. This has not been tried, and `benchmarks/group/sampler.py` should first say where the 38 ms go.

**If real links disagree.** Step 1 relies on lateness being seen at the receiver, which TCP does not change. The risks are the constants: 0.85 s for a cold edge, and starved cores, which make sound members late at random. Test those two first.
