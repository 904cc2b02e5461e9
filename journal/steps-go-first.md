# A donor's steps go before its blocks

## The problem

On [160 machines](separate-machines.md), every wave of joins started a backlog of syncs. The donors' uplinks were full, with queues of 110 ms, and 0.2% of the bytes were resent.
The [pacer](step-traffic.md) sets a limit only beside a loss of 1%, so it most likely never did. TCP then shares the link by streams, and a crowd has hundreds.

The lab shows the same with six members that each have an uplink of 400 Mbit/s and a queue of 1 s. Its trainer waits for each sum, so a step of 0.79 s is 0.4 s of computing and 0.39 s of summing.
These are single runs on three busy cores. The second row has slowed clocks.

| | as it was | a limit once pings wait 20 ms | **blocks wait for the steps' backlog** |
| --- | --- | --- | --- |
| one joiner, 800 MB: longest step; training lost; join, s | 2.5; 5.8; 11.8 | 1.3; 2.9; 9.7 | 1.05; 1.7; 10.4 |
| six joiners, 250 MB | 1.3; 1.0; 2.9 | not run | 1.1; 0.6; 2.3 |

## The choice

The limit needs the link's rate, and sums come in bursts that spoil every estimate of it. The rate swung between a third and twice the true one, and the limit was lifted again and again.

So the streams now count the blocks that the steps have queued, and no other block leaves while there are any. That needs no estimate. Four bounds keep it from costing joins anything where it gains nothing.

- It applies only for 5 s after the group's pings have waited 20 ms in this worker's queue, or a backlog has stood for 0.6 s. Where a joiner's own link is the limit, a pause would leave that link idle.
- An eighth of the largest recent backlog is ignored, since one slow receiver would otherwise stop every pull.
- Blocks wait for at most three quarters of the time.
- Each joiner still gets a block every 0.2 s, so that it does not take the donor for hung.

Each hop of a sum still waits once for the queue that the blocks have left. That is a delay and no loss of rate, and streaming's overlap hides it.

On 40 machines, twelve members then trained 93 to 95% of the time through 28 joins, against 43% before. Other changes came between those two runs.
The second also showed a mistake. Updates on their way to learners counted as backlog, so a founder with eleven joiners held its blocks back for a minute, and they took 113 s for 43. Only sums count now. That fix has not run on those machines.

A rule on the group's lateness was considered and not built. A step is also late when a member dies, and pulls would then slow down just when a replacement is wanted.
