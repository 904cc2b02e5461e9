# What a crowd costs

## The problem

With the [swarm](swarm.md), 25 joiners behind one link took 7.8 to 9.3 s against a bound of 2.4 s, and 40 did not join. `pile-up` had a p95 of 8 s.
It seemed to have become slower, but that was a mix-up of two scenarios. Side by side, 3bb0b7c took 8.0 and 8.1 s, and bf6a3c00 took 7.9 and 8.1.

## Where the time goes

On 32 cores `pile-up` spent 245 core-seconds: 70 in the joiners' trainers, 65 in their sidecars, 55 in the lab's links, 48 in the members' sidecars and 11 in their trainers.
A join of 3 s allows about 90. By estimate the 7.5 GB need about 20, starting 25 sidecars 11, and the handshakes that cannot be avoided 5.

Profiles found the causes below. The times are of one process under `cProfile` with slowed clocks, before and after all the changes. The second run was shorter
and had a larger state, so they show only the direction. **No change was timed by itself.**

| cause | change | before | after |
| --- | --- | --- | --- |
| A donor listed the group's learners once for each joiner, every 20 ms. | Once for all, and less often in a crowd. | 2.7 s | 0.5 s |
| Each stream had a task until its first four bytes were read. | It goes to its thread as it is accepted. | 1.4 s | 0.9 s |
| Joiners asked each other for 64 slices of an update, and repeated all their requests five times a second. | Pieces of 128 KiB or more, and repeats only for the oldest update. | 6,700 messages | 1,400 |
| Every joiner's first orders were for the same shards. | A crowded donor sends nothing until the joiner has heard of the crowd. A peer that has yet to speak is left its share by hash. | 1.9 states wasted | 0.8 |
| The sidecar imported numpy before it could serve. | It no longer does. | a quarter of its imports | |
| A joiner planned again on every message. | Up to 35 ms pass between two plans in a crowd. | not measured | |

## Results

One machine with 32 cores, stock hosts, one run for each figure. The machine set the pace. **The aims for time and for training lost are not met.**

| | bf6a3c00 | 1227f051 | aim |
| --- | --- | --- | --- |
| `lost-region`: last join, s | 7.8 | 5.9, 7.5 | 3.1 |
| `pile-up`: p95, s | 7.9, 8.1 | 6.2, 6.5 | 3 |
| ... training lost, s | 4.5, 4.8 | 3.5, 4.1 | 0.5 |

With the changes of the first table and eight first streams, which were not kept, 40 joiners all joined, the last in 11.4 s. At 1227f051 the machine's host was busy in the remaining runs, so their times say little:
none of 40 had joined after 18 s, 25 at 0.3 of the rates took 1.63 times the bound with 1.04 crossings, and `pile-up` at a tenth of the rates took 1.68 times its donors' bound.
With a third of the joiners failing, the other 16 joined, with 1.07 crossings.

With slowed clocks the shared link is full from 1.0 s until the last import. The last part groups then take about 0.5 s to spread, and the admission 0.1 to 0.6 s.
So about 2 s are fixed, and a bound of 2.4 s would be missed even with cores to spare.

On 160 separate machines, a region of 40 refilled 3.4 GB each through 3 Gbps. At 9e8ed6bf that took 53 to 63 s, and the joiners threw away 17 GB.
A joiner then dropped a whole part group whenever its peer was silent for 0.3 s. It now fetches the rest from another peer, or waits as long as it would take to get so far again.
At 626a795d, with 12 donors listed in place of 8, the same machines took 17 to 23 s and threw away 2 GB. Each byte still crossed 1.73 times.

## A copy on the joiner's own machine

A trainer beside its holder took 28 MB of 100 from far donors before it had heard of the holder, and shared the rest with any near member. Donors now hold those first
orders back if they know of a worker at the joiner's host. The joiner then uses only that worker, once the connection has proved to be local, since a NAT gives several machines one host.
On real processes, with the members 2 and 60 ms away, its machine received 0.04 and 0.11 MB.

## An idle peer

A near peer now [takes over slow imports](bugs/idle-peer-beside-slow-imports.md). By itself, in the simulator, that took a join beside a standby from 10.3 to 3.8 s
where the far link had a twentieth of the joiner's rate, from 5.2 to 3.5 s at a tenth, and from 2.9 to 2.5 s at a fifth. At two fifths it gained nothing.

It and [a second fix](bugs/passed-over-peer-blocks-imports.md) gain nothing that can be measured where the cores are the limit. These are three runs in turn on 32 cores, with stock hosts.
The host was calm only in the second of each.

| | before | after |
| --- | --- | --- |
| `lost-region`: last join, s | 8.8, 6.4, 7.3 | 6.1, 6.4, 6.9 |
| ... crossings | 1.55, 1.29, 1.45 | 1.45, 1.50, 1.53 |
| `pile-up`: p95, s | 9.2, 7.1, 7.9 | 7.3, 7.0, 7.0 |
| ... training lost, s | 6.2, 4.6, 5.3 | 5.0, 4.6, 3.8 |
| `mixed`, lone joins, one run: median and p95, s | 0.32, 0.37 | 0.35, 0.35 |

## Tried and not kept

- Eight first streams to a far donor, and not 64. In one run each the last join took 6.2 s and not 6.8, but a [lone far join](swarm.md#measurements) is over a tenth slower.
- Having a latecomer keep the first orders that hash to it. They displaced imports that were under way, and the crossings rose from 1.05 to as much as 1.3 in the simulator.

## Wrong guesses

- That halving the CPU of a small run with slowed clocks would halve the time at full size. It gained about a fifth. The lab's links still took 45 core-seconds, much of it in waking up.
- That a fixed wait can tell a failed peer from a [full link](bugs/full-link-makes-every-peer-late.md).

## What is left

Every pair of near joiners still has three or four handshakes with certificates, and each joiner dials 64 streams to each far donor before it hears of the crowd.
