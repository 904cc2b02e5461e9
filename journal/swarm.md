# A crowd is a swarm

## The problem

When a region's 25 workers were replaced behind one shared link, none of them joined. Each fetched the state and every update across that link for itself.
Joiners served each other only below two fixed rates, chose eight peers at random, and did not divide the parts among them.

## The state

A donor that serves several joiners names them to each other, and so does each joiner. A joiner dials them all, and keeps those within a region's round trip, or no farther than its nearest donor.
To *import* a part group is to fetch it from the members.

| who imports what | result |
| --- | --- |
| Each joiner owns the part groups that hash to it. | A sketch did this. Everybody must first agree on who is in the crowd, and a slow or dead owner holds everybody up. |
| **Each announces its imports, and takes only what nobody has announced.** | It needs no agreement, and a faster joiner imports more. Two claims can cross, and the lower priority then yields within a local round trip. |

## The updates

Each slice of an update ranks the near joiners by rendezvous hashing. The first fetches it from the members, and the others ask that one, which answers once it has the slice.
A request only ever goes up that order, so none can form a circle, whatever peers each joiner knows.

## Standbys

Members name the group's standbys to a joiner, which treats a near one as a peer that holds everything. In the lab a joiner took all of its 100 MB from a standby in its region.
Its first flight had by then ordered 28 MB from afar, which was wasted. A standby that has settled takes its updates from near members alone.
In four of eight simulated runs it still took a little from afar 3 s after a near member had come, and in none after 16 s.

## Measurements

[A later entry](crowd-costs.md) has a profile, what was changed after it, and newer figures.

Each row is one run of `benchmarks/join/crowds.py` or its forerunner. *Imports* are the bytes of state taken from members, over the state's size.
*On the wire* includes the updates and resent packets, after the codec has packed the state to 0.71.
The aims were 1.3 times the bound for the last of 25 or 40 joiners, and 1.2 crossings, or 1.6 if a third fail. **The aims for time are not met.**

These ran on one machine of 32 cores, at full speed, at 11954273. That machine set the pace in most of them.

| crowd | joined | time | on the wire | training lost |
| --- | --- | --- | --- | --- |
| `lost-region`, 25 | all | last 9.3 s | 1.84 | 7.0 s |
| the same with 40 | **none in 18 s** | | | |
| 25, of which 9 fail | the other 16 | last 6.5 s | 1.56 | |
| 25, at 0.3 of the rates | all | last 11.3 s, 1.41 times the bound | 1.03 (imports 1.19) | 5.8 s |
| `burst`, streaming | | p95 6.8 s | | 3.8 s |
| `burst`, dense | | p95 9.7 s | | 6.1 s |

`burst` is not the scenario of [the open fault](bugs/crowd-stalls-training.md), so their figures cannot be compared.

The rest ran `lost-region` at 0.35 of its state, with a bound of 2.4 s, under `dilate`, on 3 to 6 cores of a host with a load of 60 to 190.

| change | joiners | last join | on the wire |
| --- | --- | --- | --- |
| Claims and shared updates, before the codec (two runs) | 25 | 5.3 and 4.7 s | 1.14 and 1.03 |
| With the codec | 14 | 3.0 s | (imports 1.00) |
| With 64 first streams to a far donor | 25 | 6.9 s | 1.70 |
| Not kept: a silent peer owns its share by hash, and peers cost less CPU | 25 | 6.3 s | 1.61 |
| Not kept: that, and 8 or 12 first streams | 25 | 4.0 and 4.1 s | 0.99 and 1.00 |
| Not kept: 16 first streams, and updates shared before peers answer (load 180) | 25 | 4.8 s | 1.33 |

So the largest known cost is the storm of streams. 25 joiners make 1,600 handshakes with each donor before it can say that it has a crowd, and they hold its port for about 2 s.
A cap has a price: a lone, unprepared joiner fetched 300 MB from afar in 749 to 786 ms with 64 streams, 798 to 816 ms with 24, and 838 to 916 ms with 12.
It also failed three staged stories of the simulator, and was left out for that reason.

## Wrong guesses

- That any claim is worth waiting for. A peer's pool can be too small to pass a part group on, and a part that is most of the state arrives sooner if everybody imports it.
- That a peer can answer at once. Its sidecar takes 0.5 to 1 s to start in a crowd, and requests for slices were dropped until it had a view. They are now made again.
- That the shared link alone would set the pace. Handshakes and CPU did.

## Limits

- A part group is passed on only once it is whole. One over 15% of the state is not waited for, and so can cross once for each joiner.
- Only rolling pulls divide their imports. A pull of the whole state at one step uses up to eight peers.
