# The production pull in the simulator

## The problem

The simulator had its own copies of the two old pulls and their donors: 950 lines that decided whom to dial,
when to retry and what a donor refuses. They tested the ledger and the check, and little else of the transfer.
Once there was one pull, made of pure tasks over a `Line` and a `Target`, the copies could go.

## What is real, and what is modelled

Real: `Rolling`, `Whole`, `Witnessing`, the roster, planner and flow, and a donor's desk, orders, pool and agenda.
Modelled: the line with its streams, the sink, and the keeper's reading of the state.

The aim was a much shorter simulator, and it was missed: its pulls and donors now take 1,025 lines. They
hold no decisions, apart from the few lines that choose between a rolling and a whole pull, which block in
production. They also model more: windows, recalls, broken streams, a shared uplink, and an operator's pull.

| option for the bytes | why not |
| --- | --- |
| Real buffers and the native sink | It cannot be written to from Python, and the checkers need a root that shows the state. |
| States of 100 MB, as before | 200 shards for each pull, every one of them planned in Python. |
| States of 30 to 500 KB | Tried. With one or two shards, a shard lasted longer than a step at 22 KB/s, and 8 of 800 seeds missed the time limit for a join. No real link is like that. |
| 1 MiB in 16 shards of one block | Chosen. A shard is some of the bits of its bundle's integers, so a pull that stops leaves a torn state. |

At that size every pool held the whole state, all parts came at one step, and nothing rolled. So a modelled pool
holds 2 or 4 shards, as a large state's holds a twelfth.

A slot holds a shard's bits and its step. The checker compares that step with the truth when the shard is copied,
even from another joiner, and the slot again when it is sent. So a slot that is given out twice is found at once,
and not only after the last check has mended its effect.

Ticks of 50 ms while nothing flows were a mistake. A whole pull allows 20 ms for its orders to go out, and missed
its step. Ticks then grew with a pull's age, as the real ones did, and seeded stories [now have none](simulated-turns.md). The number of streams is fixed, since production
takes it from the machine's cores, and a seed must replay anywhere.

## What it found

No run ended with a wrong state. Most of these were waits that only a time limit ended.

| first seen in | bug |
| --- | --- |
| 7 of 100 seeds | The planner stole from a queue that a restart had just emptied, and crashed. |
| 5 of 100 | Two donors at the same place were compared by their kept shards, which crashed. |
| 1 of 800 | A donor that had just replayed told a period of 4 ms. A part was ordered 40 steps ahead. |
| 2 of 800 | An order sent before the donor had told its room was larger than its pool, and waited for ever. |
| 1 of 100 | On a slow link, a new donor's guessed rate made the joiner throw away what it had, again and again. |
| 2 of 600 | Another joiner that lacked the last large bundle made it seem to suit one donor, so nobody was ordered it. |
| 4 of 600 | A joiner that pulled whole and one that rolled numbered their lacking shards differently, and gave each other bytes that they did not hold. |
| 1 of 600 | A far donor got no streams, since the rest seemed to take less than a round trip, though only it had the room. My fix was for that case alone. The same stale estimate then stalled a pull whose only donor had left. |
| 1 of 3,000 | A repair that began again had taken an old standing and dropped the newer one, and waited for a donor that was there. |
| a directed test | A corrupt donor that had once stalled was never asked for its roots, so it was neither blamed nor avoided, and `apply` was blamed. |
| a directed test | Joiners that start together fetch in the same order, and have nothing to give each other: 8 took 12 s from a link that carries the state in 1.5 s. |

## Checks that were wrong

- A crowd under a tight budget had one spare donor, and could lose two: one corrupt and one dead.
- The founder hung 3 s after its joiners began, whether or not one had its state yet.
- A copy of 4 s was applied to parts too, which are never frozen together.

## A repair that fetches only what differs

A worker that is outvoted at its own step presumes that its parts are right, follows the group from there, and runs
the last check at once. A presumed part cannot be traced to any member, and may have come from the very juror that
is asked, so it needs two. If the common state is wrong, or the updates are gone, the next pull is an ordinary one.
