# A start that is linear in the crowd

## The problem

160 light workers with 256 KB of state, started at once through the founder, used 575 core-seconds. After 50 s only 105 were in, and some had been refused.

## Whom a joiner dials

| cause | change |
| --- | --- |
| Each joiner dialled up to 64 other joiners and 8 donors, whatever the state's size. | It dials one peer and one donor for each 4 MiB, up to those numbers, and at least two donors. |
| A member that had just joined was named as a peer, and a peer is not counted on until it answers. So a joiner that lacked one witness dialled another member at every tick. In the simulator each of 12 joiners dialled up to 11 workers. | Such a dial is waited for like any other. Each then dials 5 at most. |
| Everybody stayed with the founder. | A member seats 64 newcomers, which is one swarm. It tells the rest that it is busy, and names six members, which differ from one joiner to the next. |

A joiner that has been passed on asks one member at a time, with a growing and random wait between them. Otherwise all would dial all.
Repairs and checkpoints take no seat, and never wait for one.
With only one or two seats, 500 simulated runs kept every promise, but for three joins that waited their turn for over 2 s.

## Waiting

A joiner waits for as long as some member says that it is busy. If the run exists and its members are silent, or the group that it has reached
has no majority, it tries again for ten minutes. A silent death looks the same as a cut, so this wait can be in vain. It ends at once if one of those addresses answers
for another run, and each try also asks the configured neighbors, which may have become members since.

The first form lacked both rules, and 9 of 4,400 simulated runs had a joiner that waited for the dead. The simulator's operator now restarts a joiner that knows nobody alive.

A test of a cut that heals showed a wrong guess. The joiner's source had fallen behind too and sent nothing, which passed for a link too slow ever to keep up. A rate of zero now proves nothing.

## The leader

Every joiner has a link to the leader until it has a rank, so the leader's cost for each must not grow with the crowd.

| cause | change |
| --- | --- |
| Each heartbeat worked out its learner's turn among all learners. That took 10 of the founder's 24 s of polls, for 250 simulated workers under the profiler. | The learners are sorted once in a poll. |
| Each member knocked at every voter half a second after its admission. | A crowd spreads its knocks, to about 20 a second for each voter. |
| In a large step, each message cost a description of the group. | [Its own entry](bugs/crowd-swamps-the-voters.md) has that. |

## On 32 cores

7fa002b4 ran three times. Only in the third did the processors wait for their host for under a tenth of their time. In the second they waited for a fifth, and in the first for nearly as long as they ran.

| | aim | third run | second | first |
| --- | --- | --- | --- | --- |
| 500 light workers are members, s: half; 90%; last | 20 | 9.6; 16.4; **20.4** | 10.4; 19.6; 22.8 | under half after 24 s |
| 160 members of 15 MB on shaped links are in, s | 20 | 18.1 | 15.9 | one was refused |
| 25 of them are replaced at once, p95, s | 1.8 | **2.63** | 2.20 | |

The cores were 92% busy until 90% of the 500 were in, so these are bound by the machine. A worker's start takes about 0.45 core-seconds, and 500 members then use 20 cores,
which makes the limit about 12 s. The replacements' links allow 0.2 s, but they share the cores with 135 members and with the lab's links. On separate machines the p95 is about 1 s.

The refusal came from a founder that was too slow to vouch within ten seconds. A joiner that has met a crowd now waits out any such delay.

## 1,000 real workers

The question for real machines was whether one founder can let 1,000 in, since 32 cores hold about 580. `benchmarks/crowd` ran on 40 machines of 4 cores, in four regions
30 to 80 ms apart. Every worker listed only the founder, and 2% were replaced in each minute. Each column is one run, and the two had different hosts. In the second the founder's machine had 5 workers and not 25.

| seconds until | 3e5f62d2: half; 90%; last | eac0f800 |
| --- | --- | --- |
| it has a donor | 25.4; 37.8; 39.7 | 8.1; 12.9; 24.9 |
| it is a member | 26.7; 39.6; 42.0 | 11.5; 19.4; 26.2 |
| its gradient has counted | 27.6; 42.7; 44.5 | 18.3; 21.5; 27.4 |
| a replacement is a member, from its own call | 0.69; 0.90; 1.11 | 0.71; 0.93; 1.53 |
| `status` | 3.9 to 6.2 | 2.6 to 3.0 |
| time spent training afterwards | 99.5% | 87.1% |

A third run, at 62529265 and laid out like the second, had its members after 12.0, 18.2 and 26.6 s. They then trained 98.7% of the time, and `status` took 1.5 to 3.2 s.

Nobody was refused, and all compared states were equal. The limit is about 8 s: a worker's start takes 0.8 core-seconds, or 5 s of these machines, and the
crowd needs two more generations of 1.5 s. The machines were about 60% busy until 90% were in, and the workers mostly waited for the founder.

In the first run a joiner needed 1.3 s once it had a donor. While it waited, it asked the founder for the whole status every five seconds, in search of a twin. It also compared
revocations, and dialled the group's port twice. Those now wait until it is in, or are not repeated.

In the second run the founder's sidecar was busy from 2 s to 26 s, half of it with handshakes. The last tenth were those that had lost their place in its queue, or had pulled again.
Newcomers whose link to the leader was still queued took it for lost, and each dialled every voter. They now wait up to 8 s while their source vouches for the leader.
All members also named the same seniors as witnesses, and each now begins its list after itself. Neither change has been run on 1,000 workers.

Four starved hosts were last in most steps of the second run, whose small sums wait for everybody. That is the cause of the 87%.

**`status`** made one handshake with each member, 64 at a time, across the regions. In a group of over 64 it now asks one member in about 30, which asks its neighbors.
A silent member costs 0.7 s, and loading the command about 0.5.
In the third run the two slowest, of 2.9 and 3.2 s, each lacked a report, and the two that had all took 1.5 and 2.2 s. A member that has died shows as lagging, and such a member was asked directly, with 2 s of patience.
In a group of over 64 it now gets 1 s. That should take a second off those cases, and has not been timed on 1,000 workers.
Among 110 on one machine it takes 0.8 to 1.0 s, of which 0.5 is the command's start. That imports the whole package, NumPy included, and was left alone.
The limit is about 1.4 s: the command's start, and three questions in a row, of which two cross the regions with a handshake.

## What stands in the way

One process has to shake hands with every joiner about four times: for the first contact, the sidecar's first link, the link to the leader and a knock. Listing several neighbors
spreads the first two. To spread the others, newcomers would have to get their ranks through their parents, which was not built.

## What was measured and left alone

- **The sidecar's start** takes 142 ms of CPU at best: 14 for the interpreter, and about 60 for asyncio, uvloop, msgspec and what they import. The rest is flat over 170 modules. The largest
  item is msgspec's reading of annotations, at a seventh. Evaluating them at once in six modules saved 6% of the whole, which is near the noise, and was not kept. `prepare` hides all of it, and a fork of the trainer [stays rejected](after-the-last-byte.md).
- **A member's steps** cost its sidecar 12.6 ms each on a busy machine, in 23 wake-ups. Its 11 polls take a third of that. In half of a pile-up, polls were a fifth of the
  sidecars' time, handshakes and records a seventh, and no other item reached a tenth.
