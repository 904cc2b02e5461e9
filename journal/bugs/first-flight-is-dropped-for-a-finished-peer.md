# A lone joiner throws its first flight away when it meets a standby or an earlier joiner

Subject: Views. Rank 4. Open.

**Found by** the project's own benchmarks, with prepared joins of 300 MB that came 1.5 s apart. The worst join of a run wasted 62 to 107% of the state, and took 0.74 to 0.93 s.
87b1b0e9 wasted 48 to 77% in three of six runs, but that join took it 0.61 to 0.70 s. The medians are equal.

**Cause.** A joiner orders its first flight from the members before it knows of any peer. Once it has one, it drops those orders, since in a crowd all others have ordered the same.
It does so too if the peer has finished, has left, or is no nearer than the members. The 138 MB that were dropped in those joins still arrived, and filled the links during slow start.
The loss is one first flight, so it weighs little in a large state.

**Tried.** Keeping the orders until some peer has proved near took a simulated join beside a far standby from 1.64 to 1.55 s, against 1.46 with no standby. The waste only fell from 12 to 10%, so it was not kept.
A fix has to keep what a donor is already sending, and still drop what one holds back for a joiner that has a holder on its machine.

**Test.** `tests/known/test_joins.py::test_a_far_standby_costs_a_lone_joiner_none_of_its_first_flight`.
