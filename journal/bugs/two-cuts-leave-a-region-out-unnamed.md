# Under two cuts between regions, a sound region is left out and nobody is named

Subject: Group. Rank 3. Open.

**Found by** a review of the next design of the sums, by a model, in the simulator.

**How it shows.** Of four regions, A cannot reach B, and C cannot reach D. Every region has a path to every other, and the group goes on. But one region's offers count in no sync for as long as the cuts last,
and `status` names neither its members nor the route. Without a sampler, work that has waited for eight rounds is dropped.

**Cause.** No region reaches all the others. The leader must hear a member's description, and a stripe takes no detour through a third region. Only members that are timed as slow are named.

**What would mend it.** Name whoever is absent from several records in a row, and relay a region's descriptions and sums. See [the design](../deadlines.md#the-review).

**Test.** `tests/known/test_sums.py::test_under_two_cuts_every_region_counts_or_is_named`
