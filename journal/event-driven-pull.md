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
