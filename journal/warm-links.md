# Links that are warm before a step needs them

With a leave and a join every 0.7 s in a group of 20, steps took up to 2.0 s once the founders had gone. A trace of each step's slowest
path showed cold far links. An update of 256 KB needs five round trips on a new connection, and one on a used one. Founders' links
were warmed at the start, but their successors got their roles faster than their links were made ready.

| option | verdict |
| --- | --- |
| Warm every pair of members | 160 members have 12,720 pairs. |
| Keep a leaver as a relay for a few steps | It holds a rank with no gradient, and does nothing for a death. |
| A larger first window | It is a property of the route, and needs root. |
| **Make the succession predictable, and warm ahead of it** | Chosen. The senior voter heads a region, so the next three are known. |

Warming payloads triple with each answer, so that no vote waits long behind one, and they stop when an answer is late: then the rate
is the limit and not the window.

One draw of `scenarios/churn.json`, one run each:

| code | longest step | training lost in 45 joins |
| --- | --- | --- |
| before | 777 ms | 6.0 s |
| part of the change | 747 ms | 1.3 s |
| all of it | 449 ms | 0.2 s |

## Admission

A request to be admitted that met a step's record used to wait for that update to be decided, and then to cross to the learner. In single
joins that made 80 to 390 ms. A learner that is level now gets the update while it is voted on, as members do, and a newcomer gets the
record that ranks it from its parent.

In 24 generated joins of 300 MB, a request took 44 to 121 ms, with a median of 66. That is three crossings: to the proposer, to the
voters, and their votes. Asking before the state is verified would hide them, but then a member could hold a wrong state.

A short join from a far source is still slower, 240 to 360 ms in 6 of 45, because its first update crosses a cold link. Having the source
warm that link made no difference in 16 far joins of 300 MB (a median of 66 ms either way), so it was dropped.
