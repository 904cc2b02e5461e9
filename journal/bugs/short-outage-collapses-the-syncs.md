# A short outage of the whole network slowed the syncs for minutes

Subject: Group. Rank 3. Fixed.

**Found by** an independent test, by a model, on real processes.

**How it showed.** Seven streaming workers had links of 2.8 times the syncs' rate, and the network failed for 15 s. From 60 to 90 s after its return they trained for 27 to 39% of the time, against 87% without the outage. Nothing was lost. At 1 Gbit/s it only delayed one sync.

**Cause.** After the outage the old streams stood still in TCP's back-off. The leader blamed their ends, and banned them from owning for 30 s. The owners that were left could not carry the sums, so it banned and rested whoever was last, each time for twice as long.

**Fix.** A worker that hears a majority again knows how long its streams may still back off. The leader then renews all streams once, and holds no wait against anybody meanwhile. It also [unseats no owner](../fixed-roles.md) whose cell could not do better without it.

**Cost.** Every edge is opened anew after an outage, and a member that is truly slow is found that much later.

**Tests.** Those with `outage` in `tests/lab/simulator/test_short_stops.py`.
