# A region that stops receiving can outlast a short overlap

Subject: Group. Rank 4. Open.

**Found by** a test of the sums, in the simulator, once owners began a sum before applying the last step.

**How it shows.** Large packets into one region vanish while its members are still receiving a total. At one moment of eight that were tried, the others then wait 0.4 s with an overlap of 8 steps. The default overlap hides it.

**Cause.** Each member reports only the earliest hop that it lacks. So the leader may see one route into the region first, and the rest only a deadline after it has gone round that one.

**What is fixed.** Members that trailed used to report nothing, and were found one level of their tree at a time. The wait was then 3.3 s.

**Tried.** A shorter patience for such children cut out sound members below a slow head. Proposing only once every region has a holder found some of the broken routes, and the step was then proposed all the same.

**What would mend it.** A second route into the same region could be blamed sooner. But the edges of a detour are cold, and would pass for broken.

**Test.** `tests/known/test_sums.py::test_a_black_hole_into_a_region_never_outlasts_a_short_overlap`
