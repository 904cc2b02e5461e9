# Steps beside a stream of joins

`scenarios/staggered.json` has 50 joins of 30 MB, 300 ms apart, on NICs of 100 Mbit/s whose queue holds 42 ms. The five
founders cannot fill them alone, so joiners must relay. The founders also relay every step, eight copies of 64 KB at a
time, which is the whole queue. The release lost 11 to 13 s of training.

Each figure is one lab run on 32 shared cores. Most runs were cut to 21 s, which covers every join. Runs of the same code
differ by half a second of lost time, so only the large differences mean anything.

## What the traces showed

We logged each message of a step with its socket's window and rate, and each decision of the donors' limit.

- **A step overflowed its own queue.** The proposer sent 16 copies at once, to children and to learners. BBR then took its
  share of that moment, 4 Mbit/s, for the link's rate. One payload a step never corrected it, and a hop took 130 ms, not 20.
- **The limit followed queues that were not the donor's.** The first joiner's NIC is shared by five donors, so each learned a
  capacity of 20 Mbit/s. Later the joiners' full uplinks delayed the acknowledgements, which looks the same. Founders ran at
  a fifth of their NICs for seconds, and some relays at a twelfth throughout.
- **The first joiners starved.** With equal shares they waited for everybody who came after, though only founders could serve them.
- A deep queue was held three quarters full, not a third: the rule for a queue that will not drain fired before it could.

## The changes, in the order tried

| with | lost, s | longest step, ms | p95 join, s |
| --- | --- | --- | --- |
| a limit that holds the queue partly full | 3.8, 4.8 | 1,220, 1,185 | 8.8, 8.2 |
| members send only what no fellow holds | 3.6 | 1,111 | 7.6 |
| learners are fed in turns | 2.7 | 1,016 | 8.5 |
| the limit grows by the queue's room | 2.6 | 953 | 6.2 |
| the oldest joiner goes first | 3.6 | 1,147 | 4.8 |
| one shared step, and copies spaced out | 2.0 | 796 | 4.7 |
| BBR restarts, and fellows are met at once | 0.8, 0.9 | 724, 669 | 4.9, 5.7 |
| the capacity is a mean, not the best | 2.6 | 1,352 | 8.4 |
| **pings tell the donor's queue from the joiners'** | 0.5 | 519 | 3.2 |
| all that, but members are not spared | 1.2 | 639 | 4.6 |

The truer estimate of the capacity made things worse until the pings came, because its errors had been what freed a trapped limit.

## Whose queue it is

| signal | verdict |
| --- | --- |
| What most joiners' paths share | In a swarm, every path has a joiner's queue in it. |
| The kernel's round trip on the group's links | Delayed acknowledgements of beats double it on an empty link. |
| The round trip of a ping | The answer waits in the other founder's queue, so a trapped donor stays trapped. |
| **A ping's delay one way, from the least seen** | Chosen. The round trip bounds it, so clocks may drift. |

It goes to the two farthest members. A near one would miss a site's uplink, which the lab cannot model.

## Wrong guesses

- **Reno for the group's links.** It lost 1.7 s against 2.0. The losses were the trouble, whatever recovered from them.
- **Sparing members whenever fellows are fast.** A test with slow fellows took 12.3 s for 4.3. Now the donor must say that its
  NIC is full, and a member that was never measured is not spared.
- **Pinging behind a payload.** In `crowd.json` that read as a queue on idle NICs of 25 Gbit/s, and the median join rose from 9.9 s
  to 13.8. With such pings skipped it was 9.2.
- **Ending a limit after 2 s of calm.** It ended just before the NIC filled, and a step took 1.7 s.
- **Letting an unused limit creep up, or grow sooner.** Four runs lost 0.95 to 1.35 s. Without that, two lost 0.3 and 0.9.

BBR restarts only for payloads of up to 320 KiB, for fear of slow links' queues. That bound is reasoned and not measured.

Three whole runs of the final code lost 0.6, 1.1 and 2.1 s, the last beside a test suite. The loss follows the machine's load: with
55 workers on it, a founder's sidecar waited for a core two thirds as long as it ran. Late joiners of a shared step also fetch up to
15 s of updates from the members, in slices of about 12 KB. Closing the step sooner was not tried.

The rest is mostly the queue itself, about 14 ms on each of four hops, and now and then one payload that is lost whole.
