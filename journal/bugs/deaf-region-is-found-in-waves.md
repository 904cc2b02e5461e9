# A region that stops receiving can outlast a short overlap

Subject: Group. Rank 4. Fixed.

**Found by** a test of the sums, in the simulator, once owners began a sum before applying the last step.

**How it shows.** Large packets into one region vanish while its members are still receiving a total. At one moment of eight that were tried, the others then wait 0.4 s with an overlap of 8 steps. The default overlap hides it.

**Cause.** Each member reports only the earliest hop that it lacks. So the leader may see one route into the region first, and the rest only a deadline after it has gone round that one.

**Tried.** A shorter patience for such children cut out sound members below a slow head. Proposing only once every region has a holder found some of the broken routes, and the step was then proposed all the same.

**Fix.** [The senders report their late edges](../slow-routes.md), whatever the receivers lack, so all the routes into the region are found in one plan. On real processes that took 1.8 s.

**Cost.** None beyond that design's.

**Test.** `tests/lab/simulator/test_slow_routes.py::test_a_black_hole_into_a_region_never_outlasts_a_short_overlap`
