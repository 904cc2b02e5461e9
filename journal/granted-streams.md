# A donor grants its streams in the handshake

## The problem

With 25 joiners on the same donors, one step took 2.1 to 2.7 s, and a lost region needed twice its bound. Both had got worse since 87b1b0e9, and nobody knew why.

## What the trace showed

Each thread of each worker was sampled by its own processor time, and each long step was split into its phases.

**The benchmark had no bytecode.** Its machine sets `PYTHONDONTWRITEBYTECODE`, so an editable install compiled 170 modules in every sidecar. `pip install` of a wheel and `make` both compile them once.
The earlier figures were most likely taken that way, and a sidecar has more to compile than at 87b1b0e9. These are three runs of `pile-up` at a4f35e63, on 32 quiet AMD EPYC cores.

| | no bytecode | compiled |
| --- | --- | --- |
| p95, s | 7.6, 5.8, 5.8 | 4.9, 4.9, 4.7 |
| core-seconds for a join | 7.5, 5.6, 5.6 | 4.8, 4.8, 4.4 |
| longest step, s | 2.1, 2.3, 3.1 | 2.2, 2.6, 2.8 |

**The longest step was the storm of streams.** It was the first or second step after the calls. In the first, all gradients were offered on time, and the sum then took 1.2 to 2.3 s.
A far joiner dialled 64 streams to each donor one round trip after its start, and heard of the crowd after three. Each stream cost the donor's loop an `accept` and a thread, and both ends a key exchange.
In `lost-region` that was 0.26 core-seconds of each join, all within one second.

## The options

| option | verdict |
| --- | --- |
| Dial few at first, and the rest once the donor has answered. | [Tried before](swarm.md#measurements). A lone far join is over a tenth slower. |
| Guess the crowd from the machine's load. | Taken out before, since it is a guess. |
| Tell the crowd in the handshake, and dial after that. | It costs a lone join one round trip. |
| **Connect at once, and start a connection's thread and key exchange only if the handshake grants it.** | Chosen. |

TCP's own handshake takes the same round trip as the link's TLS, so the grant comes just as the connections are up. One that has sent nothing is never accepted, since the listener defers that, and a reset ends it.
The grant is one byte in a private TLS extension, among the encrypted ones. It is what the donor would allow in any case, so the special rule for near donors went.

## Its gain

These are three runs of each in turn, on the same 32 cores, with bytecode.

| | before | after |
| --- | --- | --- |
| `pile-up`: longest step, s | 2.2, 2.6, 2.8 | 1.1, 0.9, 1.5 |
| ... training lost, s | 3.5, 4.0, 3.9 | 2.7, 2.3, 2.8 |
| ... p95, s | 4.9, 4.9, 4.7 | 4.8, 5.2, 4.9 |
| `lost-region`: median time to the first step's description, s | 0.88, 1.21, 0.98 | 0.54, 0.56, 0.56 |
| ... last join, s | 4.4, 4.9, 4.8 | 4.4, 4.4, 4.5 |
| ... core-seconds for a join | 3.7, 4.0, 3.9 | 3.5, 3.7, 3.5 |

The pile-up ends no sooner. Its members now take more steps meanwhile, and on one machine those cost the joiners' cores.

## Fewer messages

Two small changes followed from counting what one joiner of `lost-region` sends. The counts are of one run each, with slowed clocks.

| change | before | after |
| --- | --- | --- |
| A donor that is heard anyway is pinged every 2 s, and not every 0.5. | 374 pings and answers | 106 |
| Peers share an update in eight pieces, while those are between 128 and 512 KiB. | 494 requests and pieces; 450 polls of the node | 283; 359 |

## A joiner's sidecar no longer goes first

A sidecar raised its priority as soon as it had loaded, where that is allowed. So 25 of them went before the members' trainers, although nobody waits for a joiner. It now does so when it asks to be admitted.
The first form waited for the admission itself. On a busy machine a lone far join then took 160 to 220 ms after its last byte, against 65. Two pairs of runs with the present form took 147 and 81 ms, against 145 and 98 before either change.
These are three runs of each in turn on the 32 cores, with the first form. The host of the first run before the change was busy. The runs of `lost-region` after it also had the rarer news of the next table, which gained nothing.

| | before | after |
| --- | --- | --- |
| `lost-region`: longest step, s | 1.4, 1.6, 1.4 | 0.90, 0.92, 0.92 |
| ... training lost, s | 2.1, 2.2, 2.2 | 1.2, 1.3, 1.0 |
| ... last join, s | 4.6, 4.8, 4.5 | 4.6, 4.7, 4.4 |
| `pile-up`: longest step, s | 1.8, 1.1, 0.96 | 0.91, 0.95, 1.0 |
| ... p95, s | 8.3, 5.7, 5.8 | 5.0, 5.1, 5.8 |
| ... bytes wasted by all joiners, in states | 1.2, 0.6, 0.6 | 1.3, 1.2, 1.1 |

## What failed

b76a68b9 has these behind variables of the environment. Each ran three times in the same benchmark, to be read beside the last table's second column, whose `pile-up` cost 4.8, 4.8 and 5.6 core-seconds a join.

| attempt | p95, s | core-seconds for a join | longest step, s | why it failed |
| --- | --- | --- | --- | --- |
| `pile-up` with a sparse swarm, of 8 peers | 5.4, 5.8, 5.6 | 5.2, 5.3, 5.4 | 1.1, 1.1, 1.1 | The joiners save nothing that can be measured, and the members send 17 states in place of 13. |
| `lost-region` with 12 peers | 5.6, 5.7, 4.7 | 4.2, 4.5, 3.5 | 0.8, 0.8, 0.8 | The uplink carries 1.6 to 1.8 states. Relaying the claims would mend that, and add messages. |
| `pile-up` from four peers at a time, on one stream each | 5.6, 5.3, 5.6 | 5.3, 5.5, 5.4 | 0.8, 0.8, 0.9 | It saves a tenth of the packets, and no time. |
| `lost-region` with news every 0.25 s and turns half as often | 4.6, 4.7, 4.4 | 3.5, 3.8, 3.5 | 0.9, 0.9, 0.9 | The same cost as before. |
| `pile-up` with joiners' sidecars and loops at a low priority | 6.0, 7.8, 6.0 | 5.8, 7.6, 5.8 | 0.8, 0.9, 0.8 | The joins are a fifth slower. |

## The limit of one machine

The crowd keeps all 32 cores busy, so its time is its core-seconds over 32, and 2.5 s allow 3.1 for each of `pile-up`'s 26 joins. These are the sampled core-seconds of one join there, in three runs.

| | core-seconds | does it shrink with fewer decisions? |
| --- | --- | --- |
| The lab's links, with the receivers' TCP | 1.3 | No. A joiner gets 13,500 packets, and sends about as many. |
| The streams: cipher, packing, copies and waking, at both ends | 0.7 to 1.0 | No |
| The sidecar's start, which takes 0.2 on an idle machine | about 0.55 | No. `prepare` moves it off the clock. |
| Copies into the donors' pools | about 0.3 | No |
| The members' and new members' checks of their own states | 0.6 to 0.8 | Only with the time. This job hashes all 300 MB twice in each step. |
| The pull's turns, the group's polls, messages, handshakes and the lab's trainer | about 2.1 | Yes |

The first four come to 2.9 to 3.2, so the target is the limit of a join that decides nothing, and today's is within twice that. The last row's profile is flat.
The step is near its limit too. In the second after the last join, the 40 members take 0.66 to 0.73 s for one on these cores, against a target of 0.6.

`lost-region` costs 4.8 core-seconds with the lab's links, which is 3.8 s of the machine, and 1.2 times its bound is 2.9 s. It now takes 1.8 to 2.0 times the bound.
That is no regression, since 87b1b0e9 took [2.5 to 2.9 times](crowd-costs.md#an-idle-peer) on 32 cores. A figure of 1.48 was once quoted for it, whose method is not recorded.
With clocks slowed to a third on eleven busy cores it takes 1.6 to 1.7 times. There the uplink is full from 0.9 s until 2.9, and the last parts then take 0.5 s to spread.

## At the end

These ran at 890c95a0 on the 32 cores. The lone joins and the start alternated with the same commit, but with the old dialling and priority.

| | before | 890c95a0 |
| --- | --- | --- |
| a lone join on `far`, ms: the median of three, in three runs | 959, 795, 812 | 811, 775, 802 |
| 500 light workers are members, s: half; 90%; last | 10.4; 16.1; 20.0 | 10.5; 16.9; 20.4 |

Two runs of the 500 earlier that day had nine in ten in after 20.3 s, and the last after 23.8 s or more. The cores are 96% busy until then, and the founder's sidecar has 6 of their 500 core-seconds, so fewer handshakes at the leader would gain 1% here.

| one run each | p95, s | longest step, s | core-seconds for a join |
| --- | --- | --- | --- |
| `pile-up` | 5.5 | 0.82 | 5.3 |
| ... with the streaming job, which does not hash its whole state in each step | 3.7 | 0.67 | 3.1 |
| ... with a donor that dies silently after 1.4 s | 7.3 | 1.7 | 6.8 |
| `lost-region`, twice | 5.1, 5.0 | 0.89, 0.94 | 4.0, 4.2 |

All joined, and no promise was broken. `lost-region` was a tenth slower than in the tables above, and its imports and waste together rose from about 1.7 states to 2.0 and 2.6.
It had no control in that benchmark. In a later one b76a68b9 and 11b5ad0a alternated, and their last joins took 6.4, 9.5 and 8.7 s against 9.9, 8.1 and 9.0, for 5.5 to 6.1 core-seconds a join against 5.3 to 6.2.
That shows no regression, but its host withheld a fifth of the time or more in all runs but the first, so it cannot rule out a tenth. Both versions imported or wasted 4 to 8 states there.
So a crowd that lacks cores also misses the aim for crossings by far, probably because late peers' claims are taken over. On eleven cores that others used too, nobody had joined after 17 s.

## The lost region with cores to spare

Slowing all clocks six times takes the cores out of the question. These ran `lost-region` in turn on eleven cores, at half its size and rates, with a bound of 2.40 s. The lab marked the runs with a star as limited by the machine.

| | last join, s | over the bound | imports | on the wire, packed | training lost, s |
| --- | --- | --- | --- | --- | --- |
| 87b1b0e9 | 3.90, 4.42* | 1.63, 1.84* | 1.11, 1.32* | 0.89, 1.05* | 0.50, 1.14* |
| b76a68b9 | 3.75* | 1.56* | 1.21* | 0.87* | 0.13* |
| 0bdaed67 | 3.37, 3.34 | **1.40, 1.39** | 1.02, 1.04 | 0.81, 0.82 | 0.04, 0.01 |

So there is no regression, and with enough cores the aim for crossings is met. The aim for time is not. It allows 0.48 s beyond the bound, for the first round trips and for the last parts to spread, and the joins take 0.95.

## Other crowds

Each ran once on eleven cores that others used too, so all were limited by the machine. All joined, and no promise was broken.

| | median; p95, s | longest step, s | core-seconds for a join |
| --- | --- | --- | --- |
| `staggered`: 50 joins of 30 MB, 0.3 s apart, on links of 100 Mbit/s | 4.7; 8.5 | 0.93 | 2.5 |
| twelve of `pile-up`, with the streaming job | 5.6; 6.2 | 1.1 | 2.9 |
| twelve of `pile-up`, with a donor that dies silently | 9.1; 9.9 | 1.6 | 4.8 |

## On separate machines

The question was whether the pile-up is slow anywhere but on shared cores. `benchmarks.crowd.pile_up` ran at a4f35e63, before the changes above, on 31 machines of 4 cores in one site.
Six were donors, and one joiner's command started too late to take part. Each column is one round of 24 joins of 300 MB.

| | target | first | second | third |
| --- | --- | --- | --- | --- |
| joins, s: half; 95%; last | | 1.75; 1.87; 1.92 | 1.43; 1.88; 2.18 | 1.38; 1.54; 1.56 |
| plain TCP for the same crowd, with 4, 16 and 2 streams from each donor | | 1.43; 1.96; 2.32 | 1.90; 3.18; 3.29 | 1.18; 1.45; 1.59 |
| the joins' p95 over plain TCP's best | 1.5 | 1.29 | 1.30 | 1.06 |
| training that the founder lost, s | 0.5 | 0.13 | 0.08 | 0.05 |
| a joiner's core-seconds, its sidecar's included | | 3.2 | 2.5 | 2.3 |

So both targets are met there.
