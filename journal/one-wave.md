# A crowd takes turns, and starts in one wave

## The problem

When 134 joined a lone founder [on separate machines](last-machines.md), 90% were members after 168 s, where the packed state takes 47 s at the median link. The 70 beyond the founder's seats had no donor until 103 s.
And 40 joiners behind one link pulled the state across it 1.9 times. The aims were twice the limit, and 1.15 crossings.

## The limits

**The first aim is below what those links allow.** A joiner must also receive every update, which took 0.29 Gbit/s, or about a fifth of the median link.
A tenth of those machines had under half of the median's rate. So by their own links the median joiner needs 1.25 times the limit, and the joiner at 90% over 3 times.
A pull has beaten that probe slightly, since the probe loads a link both ways. `benchmarks/join/founder.py` draws milder links, and prints both bounds. They are about 1.25 and 2.4 times its limit.

## The rigs, and what they cannot say

- **Real processes** ran on the lab's shaped links, on 8 cores, with all clocks slowed 3 to 10 times. The host was busy, with a load of 60 to 180. A joiner then costs about a core of slowed time, so the cores were 60 to 90% busy, and **134 did not fit.**
  Most runs had 20 to 40 joiners, and one had 72. The rig is harsher than the separate machines: the old code collapsed on it with 28 joiners, where it had let 64 in on those. Its pull also lasts 7 s and not 47, so fixed delays weigh more. Each row below is one run.
- **The simulator** holds all 134. Its founder's link is as fast as a joiner's, and is shared by those that it sends to. But its links lose nothing, and updates do not compete with shards.

## Where the time went

1. **The second wave had no seat.**
2. **All 64 imported at once,** and a part is passed on only when it is whole. So no joiner had anything for its peers until most of a copy had left the founder.
3. **All who wanted a new part ordered it from its one holder at once.** Its queue overflowed, and the streams that we sampled had resent 5 to 25% of their bytes. Orders that were silent for 0.3 s were given up, and their bytes then came all the same.
4. **Each piece of an update had fixed relays.** One relay on a slow link made everybody late, and all then held their pulls. They passed each other over, and turned to the founder, which made them later still. With 28 joiners the old code stood at a quarter of the state from 7 s to 21 s.
5. **Behind one link, a joiner imported what any stalled peer held,** and under load a quarter of its peers counted as stalled. Two claims that were each heard late also made both joiners yield, and many then took that part at once.

## The design

**Turns.** A joiner says whether it wants a turn (`Queue`), and the sender says whose turn it is. A turn lasts 0.5 s, and what was begun in it is finished. One that pauses or falls silent frees its place. `transfer/serve/turns.py` decides it for both kinds of sender.

- **A run's only member** seats 192, if its state has parts and at least 64 MiB. With over eight joiners it gives eight turns at a time. It tells each holder of a turn which parts it has given out, so the first copy leaves it once, and through many joiners' links.
  It names the whole crowd, with regions. Each joiner pulls from 16 of them, ten in its own region, by a hash of the pair, so that early and late comers choose each other. One that reaches nobody ignores the turns.
- **In any swarm of over 17,** each joiner sends to six at a time, and has about seven drafts open. It asks a far peer only for what no near one holds.
- **Such a swarm is patient.** A stalled peer's parts still count as covered, and a peer is mute only after 1.5 s. Until all are heard, each imports only its own share. Takeovers are staggered by a hash, and crossed claims are settled by priority alone.

**Updates go from neighbor to neighbor.** In such a swarm three learners share the pieces as before. Each of the rest watches seven neighbors, and fetches slices from whichever have the update, by the same earliest-finish rule as from members.
So a slow link is simply asked for less. Two of a learner's neighbors come before it in one order, which gives everybody a way to the first three. It turns to the members after 2 s without such a way, and after 15 s with it.
Updates now arrive some seconds late by design, so such a learner holds its pull only if its own link is queued, or after 10 s. This replaces the rule by which a learner asked its own region first.

## Each change's gain

**The state's way,** with 28 joiners of 400 MB on 320 Mbit/s, whose limit is 7.1 s. The updates went by a tree.

| | held by the median joiner after 7 s | drafts given up in the run |
| --- | --- | --- |
| turns at the founder, and learners hold their pulls after 1.5 s | 10% | 91 in 8 s |
| ... and four turns at each peer | 9% | 54 in 17 s |
| ... and no hold for the tree's delay, with more patience for late relays | 26% | 142 in 21 s |
| ... and near peers first, with few drafts open | 32% | 31 in 21 s, half of it held |
| ... and six turns at each peer, with no pacing | 42% | |

**One link,** by `crowds.py scenarios/lost-region.json --joiners 40` with clocks slowed four times, so that the cores are about as short as for the published figure. The host's load changed twofold between these runs.

| | crossings | imports, with all waste | median join, s |
| --- | --- | --- | --- |
| before | 2.59 | 7.1 | 16.1 |
| updates from neighbor to neighbor | 3.16 | 9.5 | 13.3 |
| ... stalled peers cover, and own shares while a quarter are unheard | 1.95 | 8.8 | 9.0 |
| ... turns | 1.94 | 6.7 | 11.4 |
| ... mute after 1.5 s, and a queued peer is not passed over | 1.76 | 2.3 | 11.0 |
| ... own shares until all are heard, and staggered takeovers | 1.37 | 1.8 | 8.5 |
| **... crossed claims go by priority** | **1.04** | 1.3 | 7.5 |

With clocks slowed eight times, the updates' new way alone took the crossings from 1.33 to 1.16.
In the simulator, with 20 joiners of which some were always paused for 0.6 s, six seeds had 1.25 to 1.65 crossings before and 1.07 to 1.15 after, in the same time.

## What failed

| for the updates | result |
| --- | --- |
| A tree in each region, with six children to a node (eeee36b0) | The lag grew by half a second each second, and all held their pulls. |
| A random tree, in which a late parent's children go sideways | The lag stayed at 2 to 4 s, with nearly all holding. |
| The same, passing over a parent whose pings queue | The lag reached 10 to 19 s. A relay whose own downlink is slow answers its pings at once. |
| The same, asking the next in line for each late piece (942c46f4) | The copies fed the delay: 200 to 370 late pieces a second among 28. |
| Restarting BBR on a link with a backlog and no queue (942c46f4) | We saw links that stayed at a fortieth of their rate after a burst of losses. The restart did not bound the lag, and went with the tree. |
| Five learners that share the pieces, with the usual patience | With 72 joiners they passed each other over. The founder sent four or five copies, and the last imports took 10 s. |
| Turning to the members after 2 to 4 s without an update | The founder sent up to nine copies, which delayed the next updates too. |

Three times as many pieces, no pacing at the peers, and ordering a whole draft at once each gained nothing that showed in a run of 7 s. The last was kept, since others wait for that turn.

**A wrong guess** was that the seats were the hard part. The updates were, as soon as the state filled the links.
Two faults of the first form showed only on real processes. A learner that had come before its neighbors waited for updates that they never had. And learners whose pulls ended with a backlog all took it from the founder.

## What stands in the way

- **The updates and the slow links,** by the limits above.
- **Peers' links are about two thirds used.** In the rig a joiner sent 160 to 180 of the 256 Mbit/s that the updates leave. About a third of its drafts had yet to bring a byte.
- **Updates are 3 to 8 s late while the links are full,** and a joiner enters only when it has caught up. Nothing at a sender puts a slice ahead of blocks, except the pacer's estimate.
- **A founder with one or two other members still seats only 64.** So does one whose state is small or has no parts.
