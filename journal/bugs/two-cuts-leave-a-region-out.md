# Under two cuts between regions, one region's work does not count

Subject: Group. Rank 4. Open.

**Found by** a review of the design of the sums, by a model, in the simulator.

**How it shows.** Of four regions, A cannot reach B, and C cannot reach D. Every region has a path to every other, and the group goes on. But the region that the leader cannot reach counts in no sync
for as long as the cuts last. `status` names its members and both routes. Without a sampler, work that has waited for eight rounds is dropped.

**Cause.** No region reaches all the others. The leader must hear a member's description, and a stripe takes no detour through a third region.

**What would mend it.** Pass that region's descriptions and plans through a bridge, as the vote is, and let a stripe climb through a further region. See [the design](../deadlines.md#what-is-left).

**Test.** `tests/known/test_sums.py::test_under_two_cuts_every_region_counts`
