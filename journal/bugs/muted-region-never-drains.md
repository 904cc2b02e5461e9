# Without a sampler, a region with slow routes stayed muted in a drain

Subject: Training. Rank 1. Fixed.

**Found by** an independent test, by a model, on real processes.

**How it showed.** Two of eight workers had links of 0.12 times the syncs' rate to each of the others. A drain of 100 s named nobody, and lost 51 to 72 of their steps in each part.

**Cause.** [A small region is muted](../slow-routes.md) so that the rest keep their pace, and that went on when nobody trained. The filler stayed on its routes, and an avoidance could lapse only after a step with values.

**Fix.** A drain without a sampler mutes nobody for a route that moves, and its empty steps let avoidances lapse. [Its steps then wait](thin-uplink-never-drains.md) for those that still have work.

**Cost.** The region must first fetch the syncs that it has missed. In that test the drain took 174 s and lost nothing, where the default allows 600. With the test's own limit of 100 s it still runs out, and the command now says so.

**Test.** `tests/lab/simulator/test_drains.py::test_a_region_that_is_muted_for_its_slow_routes_sends_too`
