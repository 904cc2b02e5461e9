# A route is judged by its senders, and tried with filler

This replaces the first row of the remedies in [the deadlines](deadlines.md), and point 5 of [steady deals](steady-deals.md).

## The problem

The leader inferred a broken route from what the owners lacked, and used it again after a timer.

- A route that moved was blamed only if it took more than two members to explain it. So [one slow route drove a sound region out](bugs/slow-route-drives-a-region-out.md), while a full cut of it cost nothing.
- Each member reports only the earliest hop that it lacks, so [the routes into a deaf region were found in waves](bugs/deaf-region-is-found-in-waves.md).
- The trial was a sum. It came after 15 s whether the route had healed or not, and after up to 120 s if it had.

## The design

1. **The sender measures.** An edge is *late* while bytes wait on it and, over the last 1.5 s, it has carried less than its share of the needed rate. Its report says for how long, and what share it carried. A backlog that is being repaid is thus not late, and neither is a route that is merely long. Up to 16 owners speak for a region, so the reports do not grow with the group, and a calm group sends none.
2. **A route is late** if it takes two thirds of the smaller end's owners to account for its late edges. Owners that are late at home too are left aside. The count is the edges' largest matching, which is exact.
3. **It is avoided if that pays.** If nobody is muted, its ends keep pace with a third region, and it always pays. A route that stands still may mute any number. One that moves may mute up to a third of the group, if it carries a lower share than would still count.
4. **Nothing is blamed** while no two of three or more regions are on time with each other, nor after an outage for as long as that lasted, up to 10 s. Nobody is muted in favor of a region that is silent.
5. **Filler is the trial.** Up to 16 members at one end each send their part of the route's need to one at the other, on streams of their own. No more is in flight than has lately arrived. A try that does not show 1.4 times the need rests for 3 s, and the next has new streams. The route is avoided until 3 s after most of them last failed. The log's `apart` is all that starts them, so a new leader needs nothing else.
6. **A member with no owner at home** cannot tell its route from its link. If most of its owners' edges to it are late, it moves to the next region's, and it is never put on an avoided route.
7. **A member that trails** asks a member each of two further regions, if no supplier at home has the update.

`allreduce/crossings.py` has points 1 and 5, and both drivers use it. `leader/routes.py` has 2, 3, 4 and 6, and `leader/detours.py` ends the penalty.

## The options

| option | verdict |
| --- | --- |
| Infer it from the lacks: one region has a sender's terms, and another does not | It needs no new message. But a step of five syncs on a route with 0.8 of the need waits for less than its period, so it would never be found. And the reports of one end cross the slow route. Not built. |
| A sum as the trial, only while the trainers have slack | Each would refill the route's queue, which also delays its heartbeats. Not built. |
| Probes on the group's links | A large payload keeps its place in line, so a black hole would silence a voter. Not built. |
| One probe from head to head | One edge's rate passes on a route whose capacity all edges share, and the whole need may exceed a member's link. Not built. |
| Never mute for a route that moves | Built, in 9755709b. It lost, as the second table shows. |
| **Senders' gauges, and filler** | Chosen. |

## Figures

**On real processes,** seven streaming workers are in three regions, with syncs of 1.1 MB that need 22 Mbit/s. Each fault lasts 30 s. Each figure is of one run, on five busy cores, where calm training is 95 to 98%. The old code is 67e736cb.

| fault | training | the worst sound member's offers | avoided after the healing |
| --- | --- | --- | --- |
| The links between the leader's region and another carry 2 Mbit/s | **81%**; 96, 95% | **0%**, with two new pulls; 100% | never avoided; 4.1, 6.7 s |
| ... 0.2 Mbit/s; 4 Mbit/s | 97%; 98% | 100% | 7.7 s; 3.9 s |
| ... between the two other regions | 96% | 100% | 4.4 s |
| They are cut | 96%; 97, 96% | 100%; 100% | **14.9 s**; 4.8, 8.7 s |
| Large packets out of a region are lost | 95%; 96, 97% | 100%; 100% | given up after 14 s of the fault, with five more plans; 6.7, 4.1 s |
| Every machine is cut off for 12 s | | | none in two runs. In a third, before the table's last change below, one for 5 s |

A cell with a semicolon has the old code first, but for the second row. The new code's runs are of several of its states. The slow route was blamed after 1.6 to 1.9 s. With sums of 6 MB that the trainers wait for, the slow route paused them for 13.2 s and left one member out before, and now for 4.9 s with all counting.

**In the simulator,** each route's capacity is shared. The figures are the training of the other regions in 40 s, with one seed.

| slow routes | old | never mute | now |
| --- | --- | --- | --- |
| One among three regions, at a tenth of a sync's rate | 65% | 100% | 100% |
| All out of one region of four, at a twentieth | 81% | 81% | 100% |
| All of that region's, at a quarter | 95% | 90% | 100% |
| Between regions of seven and three, at a tenth | 35% | 35% | 100% |

In the last three the small region's offers count in 0 to 2% of the syncs, against 7, 9 and 100% before. In the last, that was of two syncs.

At 9755709b, among 16 workers, no route was blamed under `noisy`, `capped`, `slow`, `slowest`, `rented`, `loss` or `stop-and-go` of `fault_table`. Two thin uplinks that are a whole region cost the same as before.

| change | case | without | with |
| --- | --- | --- | --- |
| Point 6 | A region of two behind NAT, and a slow route to one of their hosts: their offers in the last 8 of 30 s | 50% | 100% |
| Further regions' suppliers | A lone member is 19 steps behind a slow route: level after | not in 20 s | 6 s |
| No judging after an outage | Streams come back within 6 s: seeds of 16 in which a route was avoided | 11 | 5 |
| Nor by the heartbeats, while the links still come back | The same | 5 | 0 |

## Thresholds

| | named | within the rules |
| --- | --- | --- |
| before | Six: two members, 60% and 80% of the ends, 15 s, 120 s and four sums | Three: a third of the 60%, more than one member, and the doubling |
| after | Six: the window, the longest look, the trial's margin, its round trips, its least bytes, and the back-off | Five: two thirds of the ends, more than one member, a third muted, half of the trials or owners, and the first filler |

So they are no fewer. Five of the named ones now belong to a measurement, and none to a guess of how long a fault lasts.

## What failed on the way

- **A greedy cover, and half of the ends.** Two stalled owners in each region of eight passed for a broken route, and the leader's region was then muted.
- **Disregarding only the stalls that began in an outage.** An edge that was idle then stalls afterwards.
- **Muting whichever side the detour picks.** In the first second of a full cut, the leader muted its own region in favor of one that it could not hear.
- **Waiting for no later stripes once some have failed,** in 47b9a1e6. It gained 4 s in one story of four, and nothing in the others or for a holder that gets none. So it went.
- **Moving a member on, by itself.** Each new deal put it back by its name's hash.
- **A step that awaited such a member never ended.** It was named and lagged, so it used up the room that the step needed to go without it. And the last deadline began only with the ruling, which waited for it too.

## What is left

- Deposits are not gauged. A member with no owner at home, whose route is slow only towards its owners, is taken for a thin uplink.
- Two regions of like size run at their slow route's pace.
- Slices that a member has asked for across a slow route hold the leader's messages to it up. One step took 7 s so, in the simulator.
- Nothing here has run on more than seven real workers, or 24 simulated ones.
- If a region's own links crawl for 6 to 14 s while its route is slow, and only they heal, its members are level again within 5 s. But in four simulated stories some sync still went without them 20 s later.
