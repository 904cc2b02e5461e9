# A member that was named as slow lost its vote, and two deaths among five then stopped the run

Subject: Group. Rank 3. Fixed.

**Found by** [the last check of a release](../last-check.md) for a member that rests, and by an independent test, by a model, for one that is only named.

**How it showed.** One of five streaming workers had an uplink of half the needed rate. It received every update and trained at full pace, but only three members voted. Two deaths then stopped the run until `recover`.
The first find was answered by excepting members that rest from the guarantee, which mended nothing.

**Cause.** Every member in `slow_links` lost its seat, and the seats are odd, so a second went with it. The pacing names members for many causes that say nothing of what they can receive.

**Fix.** A name costs no seat. A member that rests, or is named and far behind, yields its seat to another candidate, and otherwise keeps it.
Of those that are far behind, only one may keep a seat: with one voter that never votes, a run survives as many deaths as without it, but with two it survives fewer.
A member that has given up following the updates has none, so that it can stand aside. Nor has one that [lacks totals which are no longer kept](cut-beside-a-narrow-voter-stops-the-run.md). `status` says how many deaths the run survives whenever slow links have cost it seats.

**Cost.** A voter that rests is sent each proposal. If deaths make its vote needed while it is behind, the steps wait until it has caught up, and it says so. That took 28 s in the simulator, on a link of half the needed rate.

**Tests.** `tests/lab/simulator/test_slow_voters.py`, and `tests/ops/test_overview.py` for the page.
