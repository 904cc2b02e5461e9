# Each slot keeps its roles, and one judge deals the next

**This design is not built.** Only the section on the problem has measurements. All the rest is reasoned from the code, and its estimates are marked. It would replace the leader's side of [the deadlines](deadlines.md), and point 5 of [the series](sums-ahead-of-the-log.md).

## The problem

The sums are right, but the machines wait. These are **measured**, at 81ce9419.

| case | result |
| --- | --- |
| [160 rented machines](last-machines.md), with no fault | Trainers waited for 23% of their time. A step took 2.3 s, against a limit of 1.1. |
| 16 real workers, of which two at a time stop for 0.8 s in every second, in bursts of 4 s that **wander** | The syncs carried 0.27 to 0.38 of the training. Plans that were replaced took 53% of the time, and their replacements 29%. |
| The same bursts, **fixed** on three machines | 0.81 to 0.93. With no bursts, 0.97. |
| Both, if only a death, a checksum or the deadline voids a sum | 0.55 to 0.73 wandering, but 0.64 to 0.67 fixed |
| ... and with steps of 4 s | 0.79 to 0.81, but 0.59 to 0.67 |
| [An outage of 15 s](bugs/short-outage-collapses-the-syncs.md) | Training stayed at 27 to 39% for at least 90 s. |

Seven changes of rule were tried, and none won both kinds of burst. The reason is that today the leader has one tool. To stop relying on a member, it must end the series, which voids up to ten finished slots and refills the links.
So it can act early and void sums for stops that would have passed, or act late and wait for machines that stay starved. Since each act is dear, it also remembers them, as rests, bans, broken routes and drag. Those outlast their causes, and need dampers. A review counted 139 constants, and 18 causes that void a sum.

The design gives it two tools. **Changing the future is free, and so is done at once and undone at once. Redoing the past is dear, and so waits for the slack to run out.**

## The rules

They hold for sums that draw on deposits. A sum that trainers wait for has one slot, and keeps its deadline and rests.

1. **A deal is fixed.** It names the owners, shares, routes and contributors of all slots from its first on, until the next deal's first.
2. **The leader grants slots.** A member begins a slot only below the plan's *horizon*, which never falls. A new deal's first slot is the horizon, so nobody can have begun it, and no member has to be asked.
   The horizon is five slots past the first that is unfinished, and no further than the trainers have come. So finished slots may pile up ten ahead as today, but a change takes effect within five.
3. **A slot is summed again only by name.** The plan gives it a new *try*, under the newest deal. No other slot is touched.
4. **A slot gets a new try only if it can no longer be used:** one of its owners is gone, or its total holds an offer that the step will not have.
5. **There is one deadline.** The step waits for whoever holds it up until the trainers' slack is no more than a new try would take. With no slack, it waits for as long as that try would take. It then goes without them, or without their ownership, and rule 4 follows.
6. **One judge makes each deal from the present reports,** and remembers no verdict. A new leader therefore makes the same deal.
7. **If many streams stand still, nobody is blamed.** When they cannot be put down to a third of the members or to one route, or a majority has just come back, all streams are renewed under the same deals.

### The judge

It is one pure function, `judge(view, reports, last_deal) -> Deal`, in `leader/judge.py`.

| fact | who reports it | consequence |
| --- | --- | --- |
| The share of the last 2 s for which the sidecar stood still | Itself. `Clock.advance` already sees each pause. A silent member counts as standing still since it was last heard. | Its capacity is its rate times the share for which it ran. |
| Its rates up and down, timed only while its link was full and some peer was heard | Itself, from `LinkMeter` | With the capacity, this gives one class. **Roomy** owns by its capacity, **tight** contributes and owns nothing, and **thin** also picks its own slots, as today. |
| The bytes that it got from each far region, while it lacked some | Each owner | A route is **slow** if it carries less than the needed rate while both regions keep pace with a third. It is then avoided like a cut one. |
| Silent, leaving, or too far behind to commit the next step | The detector, its request, its heartbeat | It is in no new slot. A leaver serves the slots that it has, within its notice. |

- The class goes into the deal. `Attempts`, `Follower` and `Exchanger` read it there, in place of their three tests of a tight link. The lead goes by reach, and then by class.
- A member keeps its **seat** in its cell when its share falls to nothing, and filler keeps its edges warm for a minute. So a share comes back with no cold edge.
- An avoided route carries filler on one stream. It is used again when that keeps pace, so no sum is ever a trial.
- The judge takes no share away if the owners that are left could not keep pace. A new deal needs a changed class or contributor, or a share that is off by today's factor of 1.25. At most three deals are open.

## Messages and state

The wire's version changes. No stored format does, and neither do the record and its `Update`.

| where | change |
| --- | --- |
| `Deal`, new | `id` (the ballot and a count), `first_slot`, `contributors`, `receivers`, `shares`, `cells`, `remote`, `via` and `classes`. These leave `StripePlan`. |
| `StripePlan` | It gains `deals`, `horizon`, `tries` (slot to deal and count, for those that were redone) and `epoch` (of the streams). It loses `began`, `ahead`, `starts`, `unfit`, `renewed`, `fresh` and `rates`. |
| `Tally` | It gains `finished` (the first slot that somebody at or below lacks, with its try), `paused` and `far_bytes`. `lacks` stays, for the deadline's holdouts. |
| `Series` | It becomes a table from slot to try and job. `follow` keeps each job whose try is unchanged, and `goes_on_in` goes. Each job has its own `Duty` list, as `Circuit` nearly does today. |
| `Dispatch` | It has routes for each deal. `Consignment` already sends only the stripes that an owner lacks, and an owner already keeps those that it has lost. |
| Streams | Sinks are numbered by the order in which tries are granted, and not by slot, so a redone slot queues behind the open ones. Closing a try closes its sinks. |
| The trainer | Nothing new. A member that returns is told its first slot by `Deferred`, as a newcomer is today. |
| The leader | The open deals, the horizon and the tries. A new leader takes them from the last plan that it heard, and may go on with them. If it has heard none, or a later one turns up, every open slot gets a new try. |

## Why the sums stay right

Nothing above is trusted for safety. The checks before a proposal stay as they are.

- **Only committed offers count, each once.** A member marks what it has committed, and an owner what it has added, salted with the slot. The marks of partial sums are also salted with the try. A total with a withdrawn, uncommitted or unselected offer, or with stripes of two tries, does not cancel.
- **A member counts in all the slots that it has committed in a step, or in none.** So the record's one set of contributors stays true. A member that commits an offer for a slot whose deal lacks it makes that slot a new try, or is left out of the step.
- **All get the same bytes.** A slot's rounding depends on its try's tree, but the record has the hash of the whole update, and a member takes only a total with that hash.
- **A step is confirmed as before,** once two thirds hold it. There is still one open step, so audits, leases and the screening do not change.
- **Each step ends.** Within a step, the deadline only ever removes contributors and owners. The last resort is the leader alone, as today.
- **Memory is as before,** since the open slots are as many. A member has up to three deals' edges, which are mostly the same.

## The eighteen causes

| cause | then |
| --- | --- |
| A wrong checksum; a total that nobody seconds | **Still voids** all open slots, since the marks do not say which is wrong. |
| A withdrawal of an offer; a newcomer that offers early | **Still voids** that slot. |
| An overdue member; a silent contributor; an overdue owner | These become the one deadline. It **voids** the step's slots that hold that offer, or the unfinished ones of that owner. |
| Changed members | A death **voids** the unfinished slots that it owned, and those with its uncommitted offers. A leave voids only the latter. A join or a rest voids nothing. |
| A new lift | **Still voids** all. It is rare. |
| A wrong forecast | It voids only a slot that holds an offer outside the selection. |
| Another length or slot | Nothing, if only the step's length differs. A sync that is put off **voids** its slot, and later ones whose offers change. |
| A route without heartbeats; a blamed route; an undialable owner | A new deal. Begun slots that need the route get a new try at the deadline, or at once if it is cut. |
| Lost streams; a standstill | New streams, which send again only the stripes that are lacking. |
| A new deal or a pause; a new leader | Nothing. |

## What goes

| file | constants that go | stays |
| --- | --- | --- |
| `leader/owners.py` | All 9: the bans, their doubling and cap, the reluctance, settling and cold sums | Nothing |
| `leader/drag.py` | All 5 | Nothing. The leader's own class moves the lead. |
| `leader/remedies.py` | 8 of 12: `_RENEWAL_S`, `_SHARE`, `_HABIT`, `_LATELY_S`, `_FULL`, `_SLOW_MEMBERS`, `_SLOW_SHARE`, `_DRASTIC_SHARE` | The standstill, and a blocking step's delay |
| `leader/deadlines.py` | 4 of 7: `_ON_THE_WAY`, `_FITFUL_S`, `_LATELY_S`, `_DOUBTFUL` | The one deadline |
| `leader/latecomers.py` | 4 of 15: both overlapped rests, `_CATCHING_UP_S`, `_TRAILING_S` | Rests for blocking sums |
| `leader/detours.py` | All 3 | `detour`, which picks the roots |
| `leader/link_rates.py`, `link_delays.py` | `_AMPLE`, `_DEAL_EVERY`, `_UNFIT` | The rest moves into the judge. |
| `leader/lookahead.py`, `sum_coordinator.py` | `_RETURNS`, and `give_up` | `lookahead.py` becomes `grants.py`. |

That is 37 of the 67 in these ten files. The judge adds four: its window, two bounds between the classes, and how long a seat stays warm. Count them again when it is built.

## How it ends the open bugs

| bug | why it ends |
| --- | --- |
| [An outage collapses the syncs](bugs/short-outage-collapses-the-syncs.md) | Rule 7 renews the streams, and there are no bans. A link is not timed while nobody is heard. |
| [A slow route drives a region out](bugs/slow-route-drives-a-region-out.md) | Its members keep pace with a third region, so the route is blamed. `Follower` must also try another region's members before it gives up, which is a change of its own. |
| [A worker stays out after its cut](bugs/cut-worker-stays-out.md) | `Uplink.is_thin` follows the class, and no longer the time for which an offer went unshipped. The class ends with its cause. |
| [Slow links rest in turn](bugs/unequal-links-collapse-at-scale.md), [a nearly full link rests](bugs/nearly-full-link-rests-for-good.md), and [so does a joiner's neighbor](bugs/member-rests-beside-a-failing-joiner.md) | Nobody rests under streaming. A tight link owns nothing, and still counts. The second is of sums without deposits, and ends only if those read the class too. |
| [A thin leader blames its neighbor](bugs/thin-leader-blames-its-neighbor.md) | No edge is put down to an end by a guess, except at the deadline. |
| [A deaf region is found in waves](bugs/deaf-region-is-found-in-waves.md) | Each route is judged by itself, and a second deal costs nothing. |

## The options that lose

| option | why |
| --- | --- |
| Another threshold | Seven were measured, and each lost one kind of burst. |
| Only wait out silence | Measured: it loses a quarter beside fixed bursts, since nothing cheap takes the starved out. |
| Several open steps, or [parcels](deadlines.md#the-options) | Audits, leases and the screening would all have to trail. Keep it for the case that step 5 below fails. |
| Take a late offer out of a finished total | The totals are quantized on the way, so nothing can be subtracted. |
| Two owners for each stripe | It hides any one stop, but doubles the traffic on links that have 2.2 times an owner's rate. |
| Ask the members which slots they have begun | It costs a round trip, and a frozen member does not answer. |

## The order of building

Each step leaves a working product, and is timed by itself.

1. Put the starved machines and the simulator's missing faults first: streams that back off, counts that move by bytes, and rates that must be measured. Without them the simulator passes what real processes fail.
2. Build rule 7, and take out the bans' doubling. It needs no new message.
3. Build deals, the horizon and tries, with today's remedies as their only source. `give_up` then redoes only what rule 4 names. This is the risky step, and its risk is in the streams' order.
4. Build the judge and the one deadline, and delete what the table lists.
5. If a step's own round trips are then the limit, let a step in a backlog carry 4 s. After that, let the record name for each late member the slot from which it is empty, so that its finished slots count.

## The checks that decide

- Both kinds of burst, in turn with the old code, three times each: 0.9 wandering and 0.93 fixed. Plans that are replaced should take under a tenth of the time.
- The three programs' cases above on real processes, and their expected failures in `tests/known/test_pacing.py`.
- `python -m benchmarks.group.fault_pairs` and `swarmfill lab simulate` on fresh seeds, with a new check that **no slot gets a new try without a cause from the table**, and mutants for the salt, the horizon and rule 4.
- No loss in `benchmarks/group/fault_table.py`, in small sums, in the 300 MB joins or among 1,000 light workers. Then 40 machines, and the final states compared.

## What may go wrong

These are **estimates**.

- **The change may come too late.** Five granted slots are 2 s, half of a burst. An owner that runs for a fifth of the time, on a link with 2.2 times its rate, carries those at 0.44 of the pace, and so is free of them only as its burst ends. The group then loses up to 2.5 s in each burst, and must repay it.
  With two bursts at all times, that would be far from 0.9. So step 3 must measure a horizon of two and three slots as well, and a new try for the begun slots of an owner that reports its own stops, which voids nothing finished.
- **The open step still waits for each starved contributor's commit,** up to 0.8 s twice. A step of 2 s has little room for that, which is why 4 s gained 0.2 in the measurements.
- **A member that comes and goes** counts only from the horizon on, so it may count seldom. Its work is late and not lost, unless it falls eight rounds behind.
- **Stops shorter than 0.25 s** are not seen by today's clock, and the rented hosts' may be such. Read the kernel's count of stolen and waiting time there first.
