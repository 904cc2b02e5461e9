# A short outage of the whole network slows the syncs for minutes

Subject: Group. Rank 3. Open.

**Found by** an independent test, by a model, on real processes.

**How it showed.** Seven streaming workers had links of 2.8 times the syncs' rate, and the network failed for 15 s. From 60 to 90 s after its return they trained for 27 to 39% of the time, against 87% without the outage. Nothing was lost. At 1 Gbit/s it only delayed one sync.

**Cause.** After the outage the old streams stand still, probably in TCP's back-off. The leader blames their ends, and bans them from owning for 30 s. The owners that are left cannot carry the sums, so it bans and rests whoever is last, each time for twice as long.
A route that was cut just before an outage also stayed avoided for over 15 s after it, which [its filler](../slow-routes.md) has mended.

**Remedy, not built.** [Fixed roles](../fixed-roles.md) renew the streams without blame, and have no bans.

**Test.** `tests/known/test_pacing.py::test_an_outage_costs_no_owner_its_stripes` shows the bans. The simulated group keeps its pace in spite of them.
