# A pull that does not poll

## The problem

The puller took a turn every 2 to 10 ms, and woke its caller after each. A turn finds cold caches, so it costs 1 to 3 ms on a busy machine.
That was a fifth of a core under the interpreter's lock, and a pull beside `import torch` slowed the import from 2.4 s to 6. Slower ticks slowed the pull, because a far donor's credit was renewed only by a turn.

## The design

A turn has three causes, and nothing else wakes the loop.

| cause | how |
| --- | --- |
| A donor says something. | A granted take or a new step waits for the next turn while blocks flow. |
| A donor has sent what was awaited. | Each turn gives its inlet a mark, and a stream rings a socket there. The mark is a sixth of the window, and a third of what is ordered beyond that. |
| Something is late. | The planner gives each mark a time, and every wait of under a second sets an `Alarm`. |

Longer limits are judged in a turn that comes 0.2 s after the last at the latest. The puller needs that turn anyway, to tell its own pause from a donor's silence.

Three changes make rare turns safe.

- **The sender keeps the window.** It counts what TCP has yet to acknowledge, where the joiner used to send credit. The kernel announces no acknowledgement, so one native thread looks every 4 ms while the window is shut.
- **Streams note when their first and last blocks came.** A rate is then right however late it is read.
- **Orders run up to 0.7 s ahead**, and not 0.25.

## In the model

These are means of `tests/transfer/links.py`, which used to take a turn every 2 ms. Each cell is before, and then after.

| | seconds, stock hosts | tuned | turns, stock |
| --- | --- | --- | --- |
| 300 MB from mixed donors, 40 draws | 0.255, 0.259 | 0.207, 0.204 | 128, 39 |
| 300 MB from far donors, 40 draws | 0.518, 0.525 | 0.365, 0.370 | 259, 53 |
| 3.4 GB on three links of 1.25 Gbps | 7.50, 7.50 | 7.40, 7.40 | 3,750, 129 |
| ... with every turn up to 0.5 s late | 10.1, 8.7 | 9.7, 9.2 | 40, 32 |
| 1 GB, and one donor of three slows down | 1.80, 1.87 | 1.63, 1.65 | 902, 80 |

The marks were tuned a little after these runs, which added about a third to the turns.

## What failed

- **A turn for each shard**, as in the prototype. At 25 Gbps that is more turns than the timer took.
- **More credit in place of a window.** It was not built, since the credit is what keeps a far link's queue short.
- **An alarm just before a donor's `apply`.** With an `apply` of 0.18 s the pull ended 0.23 s after its bound, against 0.15 with the timer. Leaving the `apply` out of what may drain before a turn gave 0.15 again.
- **Trusting that a plan is final.** A turn that began a part again left it free, and nothing asked for the next. One draw took 0.63 s for 0.35.

Rarer turns also exposed a flaw that the timer had hidden by luck. Two slow donors that held each other's spare shards were never relieved, and one draw took three times its bound.

## In a crowd

Turns in a crowd were already 35 ms apart, so events alone gain little there. Four more changes followed from a profile.

- A joiner's pool gets its pages as its peers use them, and the rest after it has been whole for eight steps. Mapping it took 0.33 core-seconds of each join. A member still maps its pool ahead of need, since a lone join would otherwise wait for page faults.
- A donor with more than two joiners grants them one stream for each 4 MiB of state in all, and four each at least. Streams beyond that end before their key exchange. It cannot stop them from being dialled, since a far joiner hears of the crowd two round trips later, and a lone one must not wait that long.
- A joiner tells its peers of new parts and claims at most every 2 ms for each peer, up to 50 ms.
- A donor takes a turn for each order, and otherwise every 50 ms. It looks every 10 ms only while it throttles a lone near joiner, warms streams, or has orders that wait for room.

These are the first 12 joiners of `pile-up` on seven donors, with clocks slowed by half on eleven busy cores. The second column also has the native handshakes.

| | 485f73b7 | on events | and those four |
| --- | --- | --- | --- |
| core-seconds in all | 57.9, 62.1 | 54.1, 58.1 | 51.1 |
| a joiner's streams at its end | 148, 166 | 160, 140 | 68 |
| news that a joiner gets | 421, 496 | 471, 417 | 342 |

## On 32 quiet cores

The two commits ran in turn on one virtual machine with AMD EPYC cores and stock hosts. The first run of 485f73b7 is left out, since its host was starved.
Much else changed between them, so the gain is not this entry's alone. Core-seconds are the workers', with the lab's own trainer and without its links.

| | target | 485f73b7 | 390ff963 |
| --- | --- | --- | --- |
| `pile-up`, 25 joiners: last join, s | 2.5 | 5.9, 5.7 | **5.7, 5.1, 4.1** |
| ... longest step, s | 0.6 | 1.8, 2.0 | **2.1, 2.3, 2.7** |
| ... core-seconds for a join | 2 | 5.7, 5.5 | **5.3, 4.9, 4.0** |
| `lost-region`: last join over its bound | 1.2 | 2.3, 2.2 | **2.2, 2.1, 2.0** |
| ... bytes on the uplink, over the state's size | about 0.9 | 1.36, 1.27 | **1.23, 1.06, 1.01** |
| ... core-seconds for a join | | 4.8, 4.5 | 4.1, 3.9, 3.8 |

One crossing is 0.70 of the state, since it is packed, and the updates add about 0.15. **Every target is missed, and the longest step of `pile-up` got worse.** [A later entry](granted-streams.md) traces that, and tries both of the changes that this one ends with.

Single joins are no slower. Over 24 generated joins of 300 MB with churn, the mean was 561 ms just before the change to events, 556 just after it, and 548 at 390ff963.

## What stands in the way

Both crowds keep all 32 cores busy from the first join to the last, so their time is their core-seconds over 32. A join in 2.5 s allows 3.2 core-seconds, of which the lab's links take 1.1 to 1.5.
The profile is flat. These are the shares for 16 joiners of `lost-region`, with slowed clocks, before the last three of the four changes above.

| cause | share |
| --- | --- |
| the lab's links and trainer | 22% |
| the group's protocol, links and loops, mostly for the updates that joiners pass on | 29% |
| the pull's turns and tasks | 16% |
| the streams: bytes, handshakes, waking and page faults | 18% |
| serving, in Python | 8% |
| the sidecars' start, and the rest | 7% |

No part of the per-shard work was moved to native code. The turns' cost follows the number of peers and of their messages, and no one function had over 2%.

Two changes are left that could each gain a tenth or more, by this profile:

- **A sparse swarm.** Every joiner links to every near one, for parts and again for updates. With six peers each, the messages would fall fourfold, but claims would have to be relayed.
- **Telling of a crowd in the handshake's first flight.** In `lost-region` each joiner still dials about 490 connections, most of them streams that the donors refuse, and the first step is pinned only after a second.

Neither matters for a state of 27 GB, where these costs are fixed and the links are the limit.
