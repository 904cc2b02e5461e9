# Under two cuts between regions, a sound region was left out and nobody was named

Subject: Group. Rank 3. Fixed.

**Found by** a review of the next design of the sums, by a model, in the simulator.

**How it showed.** Of four regions, A cannot reach B, and C cannot reach D. Every region has a path to every other, and the group goes on. But one region's offers count in no sync for as long as the cuts last,
and `status` named neither its members nor the route. Without a sampler, work that has waited for eight rounds is dropped.

**Cause.** No region reaches all the others. The leader must hear a member's description, and a stripe takes no detour through a third region. Only members that were timed as slow were named.

**Fix.** Members that the leader has not reached for 5 s, though a witness does, are named, and so are both routes. [They have since been made to count](two-cuts-leave-a-region-out.md).

**Test.** `tests/lab/simulator/test_deadlines.py::test_a_region_that_cannot_count_under_two_cuts_is_named_with_both_routes`
