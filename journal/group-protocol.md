# Shaping the group protocol

## The problem

Paxos for one record is short. The size of the job lies around it: a tree that loses nodes in the
middle of a sum, payloads of 100 MB that must not be resent on a timer, and links that reset. I chose
the structures below by reasoning, before any of it ran, and did not build their alternatives. The
simulator's findings are in [simulator.md](simulator.md).

## Repairing loss

| option | against it |
| --- | --- |
| Resend on a timer | No timer suits both 16 KB on 25 Gbit/s and 100 MB on 12 Mbit/s. |
| Resend only when a link resets | Right for TCP, but a message that the receiver drops because it came early is lost for good. |
| **Beats that carry the whole state, and an echo** | Every poll looks at every peer: about 0.1 ms. |

Links keep order, so a beat that echoes a time after I sent something, and shows no sign of it, proves
that it was lost. One rule (`Peer.due`) then repairs sums, proposals, votes and prepares, and the feed
uses the same test. The node only ever asks "what does this peer lack?".

## Sums under rerouting

If a parent could seal again after gaining or losing children, the leader might hold {A, B} and get
{B, C}, and could use neither fully. Falling back to single gradients fixes that at the price of one
payload for each member. Instead the trees are fixed for a step and each member seals once. Sums are then
nested or disjoint, a larger one replaces those inside it, and only the children of a failed node go
to the leader.

That needs ranks and trees that do not move within a step, so they change only with step records, and
a member that goes between steps leaves a hole. It also lets a joiner be admitted in the middle of a
DiLoCo round without disturbing the round.

I first let a member say "skip me" and be done. If the only other contributor then died, the step had no
gradient and could never get one. A gradient that comes after a skip now goes to the leader by itself.

## Voters

Nine at most, not five or seven: with nine members and seven voters, four deaths are a minority of the
members and can be a majority of the voters. The price is a mesh of 36 links. In the simulator the
busiest worker handles 44 messages a step with 8 workers and 98 with 160 or 1,000.

Two members have one voter. When that one is killed the other could tell that it is dead, from the
refused connection, but may not go on: the dead one may have applied a step that it never sent.

## Whose job is a hung trainer?

The leader sees only that a subtree is late, and cannot tell a hung trainer from a slow host or a long
round. So each sidecar judges its own trainer against its own past, once the group says that it is waiting.

Wrong guess: a trainer with no past needs a long first deadline, 10 s. On separate machines, a joiner that
hung just after its admission then stopped 28 members for 10.2 s. Now only a run's first step has that
allowance. A joiner gets the usual 2.4 s, and one that is late twice running is taken to be slow.

## Pauses and overload

The node's clock advances at most 0.25 s between two calls, so its own pause, or a jump of the real clock,
makes nobody look silent. A lagging machine also adds to its timeouts, since in the lab its neighbors lag too.

Wrong guess: add twice the last lag, up to 4 s. In a run that paused members at random, one later pause
cost a gap of 4.8 s. The times fit that allowance counted in both the silence and the probe, though I did
not confirm it from the logs. One lag now adds at most 0.4 s, and only repeated lag adds up.

## One gap, not two

When part of a region vanished, there were two gaps: 2.5 s and 1.5 s with 160 workers in the lab, and 2.1 s
and 1.1 s on separate machines. I blamed TCP's slow start on the orphans' new links, and warmed them. The
second gap stayed, at 0.8 to 1.9 s with 120 workers.

A trace of the leader's messages showed the cause. The first step after the loss promoted a live voter to
head. That gave it eight dead children, whose silence it waited out from the beginning. Now the trees are
left alone while anybody is missing, and a member that missed the last step is not waited for until it
is heard. With 120 workers: 2.0 and 2.3 s, each followed by 0.41 s.

With 160 workers the first gap was still 2.7 to 3.3 s in four runs. The leader waited three of its longest
round trips for answers, and the burst of new links had swollen those (it read 0.22 s for 0.08 in a later
run). It now uses the least round trip of its older links: 2.04, 2.05 and 2.22 s.

## Memory

Over 2,000 joins and leaves on real sockets, the objects and the heap in use levelled off as soon as the log
reached its 60 s, yet resident memory crept from 135 to 194 MB. I suspected TLS sessions, but 4,000 bare
connections left nothing behind. It was free heap that glibc kept between the log's long-lived entries. The
service now calls `malloc_trim` every 10 s. It then stays between 113 and 133 MB, with 177 to 179
descriptors throughout (`python -m benchmarks.group.churn`: fifteen workers in one process).
