# A lone founder's link is shared by all its joiners

[Turns](one-wave.md) have since ended the two waves, and replaced the rule by which a learner asks its own region first.

## The problem

[Two starts on separate machines](where-the-time-goes.md) were far from their limits. With syncs of 36 MB, fifteen joined a founder in 120 s, where their own links allow 50.
And of 134 or 159 that came to a founder, over half waited 30 to 80 s for a seat.

## What the records showed

The machines' counters and each join's bytes by source point to one cause for both. **The founder's link was full, and mostly with copies.**

| start | the founder sent, Gbit/s | copies of the state from it | what else it sent |
| --- | --- | --- | --- |
| 15 joiners, syncs of 36 MB | 3 to 5.3, from 36 s on | 2.2 | About four copies of each update, at 0.71 Gbit/s each. This is the rest of its bytes, and was not counted itself. |
| the first 64 of 134, syncs of 14 MB | 5.5 for 25 s | 2.1 | |
| the first 64 of 159, on poorer machines | about 3 for 75 s | 1.9 | |

In the first, the joiners at times received 0.9 Gbit/s, of which the updates were 0.71, on links of 2. A learner holds its pull while its updates are late.

A joiner shared with those that were no farther than the nearest member. That suits a group, whose members are many and whose regions' links are the narrow ones.
But the founder's own region then took a whole copy for itself, and each other region took up to one more.

The pieces of an update also went in a star. The first in a piece's order sent it to every peer, and the order is the same for each update. So a few joiners sent several copies of the whole, and most pieces crossed between regions once for each joiner.

## The design

- **If the run has only one member and that has over four joiners, every joiner that can be reached is near.** The donor's answer says both. A lone joiner thus does not prefer a far standby to the founder. That holds until the pull ends, so no draft is dropped when the first joiner becomes a member.
- **A learner with over 16 peers asks its own region first.** Only the region's first in a piece's order asks a far peer. Requests still go only up that order.

The state's parts now come into the founder's region from far peers too, as they already did in the other regions.

## Each change's gain

In the simulator, 15 joiners in four regions pulled 40 parts while updates of 36 MB came in 16 pieces. Each row is one seed for each of three sets of links. Its shards and updates do not compete for a link, so the times are a poor guide.

| | copies of an update: from the founder | ... from the busiest joiner | ... between regions | copies of the state from the founder | median join, s |
| --- | --- | --- | --- | --- | --- |
| before | 1.7 to 1.8 | 2.4 to 2.8 | 8.6 to 9.2 | 1.5 | 12.9, 12.5, 15.8 |
| all are near | 1.0 | 2.5 | 12 | 1.3 to 1.4 | 10.9, 10.8, 11.3 |
| own region first | 1.7 | 1.6 to 1.7 | 3.0 to 3.3 | 1.5 | 12.8, 12.8, 17.6 |
| both | 1.0 | 1.8 to 1.9 | 3.7 to 3.8 | 1.3 to 1.5 | 11.5, 10.5, 11.0 |

The lab played that start on real processes, at a tenth of its rates, with 200 MB of state, 32 pieces and clocks slowed to a fifth. The founder had 400 Mbit/s, and the updates needed 71.
The joiners had 170 to 300 on the *even* links, and on the *uneven* ones three had only 90 to 120, as on the machines. Runs were ended after 35 s. Each figure is one run, on cores that others used too.

| | copies of an update from the founder | even: median; last join, s | uneven: median, s |
| --- | --- | --- | --- |
| before | 3.4 to 4.7 | Nobody had joined, in two runs. They held 88% and 97%. | Nobody had joined. They held 73%. |
| **all are near** | 1.1 to 1.5 | 19.7; 23.6 | 23.2, and one was not in |
| ... and own region first | 1.0 to 1.7 | 21.2; 30.2, and 22.7; 26.7 | 31.0 with three not in, and over 35 |

So among 15 the second hop is a loss. Each hop waits in a queue that the pulls fill, and a peer that only waits for a slow one is passed over too. It is kept for larger swarms, for which the simulator counted these copies of an update.

| 48 joiners, one run | from the founder | from the busiest joiner | between regions | first; last join, s |
| --- | --- | --- | --- | --- |
| before | 1.95 | 3.8 | 29.9 | 27.3; 29.6 |
| all are near | 1.16 | 3.6 | 38.2 | 28.7; 30.0 |
| **... and own region first** | 1.02 | 2.8 | 3.7 | 24.7; 28.2 |

There the founder sent 2.5 to 2.6 copies of the state in all three. These joiners outnumber the 40 parts, and why they import so much was not traced.

**The limit is not reached.** The even links allow 9 to 12 s, if a joiner's uplink is as free as its downlink. But each joiner passes on an equal share of every update, whatever its link, so slow ones still make all the others hold their pulls.

On separate machines, 63 joined a founder with a state of 4.4 GB, once before the change and once after, on the same hosts. The founder sent 2.6 and then 1.65 copies of the state.
Half were in after 43.9 and then 30.2 s, and the last after 47.6 and 32.8. But the first run's founder came up 10 s after its joiners had started, and other changes lay between the runs, so only about 4 s of that can be credited here.
**In the second run one step then took 28 s.** 96 more joiners came just as the 63 were being admitted. The founder's link was idle for 6 s of that step while it used two cores, and 29 of the 96 pulled again for lack of a witness.
They pulled at full speed from the new members for 12 s, and all links were then idle for 10 s while the sum waited. Why it waited was not traced.
This change had little to act on then, since the 96 were not a lone founder's crowd and no update was made. It did make the two crowds coincide. The longest step was 13 s in the first run, and 6 or 7 s in two other starts without the change.
All 159 were in after 81 s, against 124 to 155 s in those three.
The start with syncs of 36 MB was not repeated on separate machines.

## What failed

**More seats.** These are 36 simulated joiners and 16 seats, which stand for 144 and 64. Each row is one run, and all but the first asked their own region first.

| | first; median; last join, s | copies of the state from the founder | ... of an update |
| --- | --- | --- | --- |
| before | 15.0; 20.3; 25.3 | 1.9 | 1.8 |
| **now,** still in two waves | 10.3; 19.9; 20.0 | 1.5 | 1.0 |
| a seat for all, and 16 peers each | 38.0; 41.9; 42.0 | 6.3 | 2.4 |
| a seat for all, and all are peers | 19.9; 21.2; 21.3 | 1.9 | 1.0 |

A joiner imports whatever none of its own peers has claimed, so seats beyond the size of a swarm multiply the founder's load. One large swarm gained nothing either. The likely cause is that the founder then sends nearly all parts at once, and none can be passed on until it is whole.
So the two waves stay, and [have an entry](bugs/crowd-on-a-founder-comes-in-waves.md).

**More patience with a late peer.** With 4 s in place of 1, on the uneven links, a third as many peers were passed over and the founder sent 1.0 copies. But the joiners held 76% after 35 s, against 81%.

**A wrong guess** was that the second wave's idle links were the larger loss. On the poorer machines the first wave took 80 s, and the second about 35.
