# A leader whose thin link had not been timed could blame its only neighbor

Subject: Group. Rank 4. Fixed.

**Found by** [a check of the sums under faults](../the-series-under-faults.md), by a model, once, on starved cores. The leader's link became thin. The only other member of its region was named and rested for 24 s, and the leader kept the lead for 21 s.
Nothing is lost any more, since [late work counts](old-work-is-dropped.md).

**Cause.** In a region of two, one edge is late, and nothing tells its ends apart. Such an edge is never held against the leader, which has to hand over for any remedy. Its [drag](thin-leader-sets-the-pace.md) would show its fault, but that is timed only while nearly all others hold the total, and its neighbor gets the total through it.
So it depends on the link's own measured rate. In 40 simulated stories with measured links nobody sound was named, and at least 72 of 75 syncs were made. With no measurements, 11 named a sound member, and two made only 2 syncs in 30 s.

**Tried,** in 406629ea: the time for which the sum waits for the leader alone counted as drag too. The lead then moved after 4 to 13 s, but the next leader needed 12 s more to unseat an owner that had no measured rate, since its clocks began again and the steps had grown.
Twelve stories named a sound member, 18 had fewer syncs than before, and four had more. It was not kept.
**Fix.** With [fixed roles](../fixed-roles.md), a wait is divided among those that it was for, counts only in a backlog, and first costs a member its stripes in later slots. The story now passes in the simulator. It was seen only once on real processes, and has not been tried there again.

**Test.** `tests/lab/simulator/test_blame.py::test_a_thin_leader_whose_link_is_not_timed_does_not_blame_its_neighbor`
