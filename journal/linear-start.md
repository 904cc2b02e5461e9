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
