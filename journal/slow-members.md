# Sums go on without a member whose link is too slow

**Problem.** At 3bb0b7c one member at 0.5 Gbps cost a streaming run of 7B 56% of its training for good. The leader left a member out of one sum if its streams were
clogged, and waited for it from then on, so that long rounds would not lose all of its work. A member that could not even receive the updates pulled the state again every few seconds.

## How a slow link is known

| option | result |
| --- | --- |
| The sum's own time against a deadline | Not built. It does not say who was slow, and a sum that is bound by round trips is late with no slow link. |
| Clogged streams | Kept for links that crawl. Alone it blamed a sound 1 Gbps member, which needs over 2 s for a step of eight parts. |
| The survey's probes | Not used for this. They measure only members that relay, and take seconds. The survey stays, since without it a slow proposer of a sum by tree stretched simulated steps from 0.4 to 5.3 s. |
| **Timing the steps' own payloads** | Chosen. It costs no traffic. The unit is seconds for each byte, since lengths change from step to step. |

Under streaming the limit is the training time that the update stands for, which the program declares. So 1 Gbps beside 25 counts, and 0.5 Gbps does not.

## What becomes of the member

A record marks it as resting. It keeps its rank and its unsent work, becomes a leaf, loses its vote, and fetches updates as a learner. A wrong guess then costs that member a few
gradients. Evicting it was the simpler design, but a member with only a slow uplink would never count again, and each return would cost it its lease.

The learner's own check finds a member that cannot receive the updates. It leaves, and tests its links by following the newest updates with no state. Longer pauses between pulls
would still have overwritten its state and loaded the donors each time.

## Figures

`benchmarks/adapter/torch_links.py --gbps 10 --faults slow`, with eight workers in two regions 80 ms apart and syncs of 36 MB. These are single runs on four shared cores, with clocks slowed five to seven times.
A healthy group lost 0.3 to 0.6% in the runs with rests, and 3 to 5% in the run without, whose cores were busier.

| one member falls to | sums wait for it | it rests | then |
| --- | --- | --- | --- |
| 0.5 Gbps | 85% lost once the overlap is used up | 0.7% over 16 s | It stands aside within those 16 s. |
| 20 Mbit/s | not run | 0.7% over 20 s | It is named after seven steps of the group. |

In the simulator, with 100 MB in steps of 1 s and one of seven members at 0.4 Gbps, a step takes 4.0 s until that member rests, and 1.0 s after. With the test of its links it pulls once in 150 s, when the link is mended.

On links of 1 to 25 Gbps, healthy steps carried six to eight parts on these cores, which already used over half of the overlap. When a member then fell to 0.5 Gbps, no sync ended for 20 s.
That led to closing a running sum as soon as a link has shown that it cannot carry it in time. With that, the right member was named in the first sum, and the others lost 4.0 s of the next 15.

| a cut link, a death and the leader's death, 7 s apart | training lost |
| --- | --- |
| All at 10 Gbps | 0.16, 0.09 and 0.11 s. The 7 s before them lost 0.16 s. |
| 1 to 25 Gbps | 0.03 s and 3.8 s, and then no sync ended within 7 s. |

No timeout was shortened for these faults. The overlap of 25 steps hides them, and steps of several parts catch up afterwards.

## Wrong guesses

- One missed deadline was at first enough for a rest. A first sum behind NAT misses it too, so it now takes two.
- By tree, a slow parent made its children look slow, and they used up the third of the group that may rest. An edge is now compared with its siblings', three times in a row.
- Payloads that followed each other within 0.2 s were timed as one slow payload. Seed 2200001097 found that.
- The leader did not watch a resting member that was neither a voter nor its child, so that member never came back. Two of 3,000 seeds found that.
- A leader that woke beside dead members was at one end of every clogged stream, and rested with nobody to hand over to. That stopped a run under load. No link is now blamed for a small update, and every rest ends when a step is stuck.
- Healthy members 200 ms away rested after their first three sums, probably because of slow start. A member's first sums are no longer timed, and any link may take three round trips.
- The test of the links first trusted the learner's lateness, which starts again whenever heartbeats are queued. It now asks for a fresh heartbeat that shows it to be level.

**Not built.** A slow member's offer does not travel in the background, so it counts only in the sums that wait for it. In a group of three it keeps its vote, and if it cannot receive the updates it still [pulls again and again](bugs/slow-third-member-pulls-in-a-loop.md).
