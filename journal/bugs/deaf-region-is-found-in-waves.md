# A region that stops receiving can outlast a short overlap

Subject: Group. Rank 4. Open.

**Found by** a test of the sums, in the simulator, once owners began a sum before applying the last step.

**How it shows.** Large packets into one region vanish while its members are still receiving a total. One step then takes about 5 s, which an overlap of 8 steps does not hide. The default overlap does.

**Cause.** That step is proposed without waiting for them. In the next they trail, and so report nothing of what they lack. The leader finds the head first, and its children only a deadline later.

**Tried.** A shorter patience for such children cut out sound members below a slow head. Proposing only once every region has a holder found some of the broken routes, and the step was then proposed all the same.

**What would mend it.** Let a member that trails report what it lacks of its own step. See [the design](../deadlines.md).

**Test.** `tests/known/test_sums.py::test_a_black_hole_into_a_region_never_outlasts_a_short_overlap`
