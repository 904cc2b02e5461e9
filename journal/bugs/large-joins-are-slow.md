# Joins of 2 GB or more take over 2 s

Subject: Views. Rank 4. Open.

**Found by** a model's reading of the project's own record. 24 GB took 3.5 to 6 s on one machine and
cost the group 0.5 to 2.7 s. Between machines, 41 of 55 joins of 2 GB took over 2 s.

**Cause.** Mostly the links. 2 GB needs 3.2 s at the 5 Gbps that those machines had, and 24 GB needs
96 Gbps for 2 s.

**Tried.** [Packing](../packing.md) sends 0.7 of a bfloat16 state, which still leaves 2.2 s and 67 Gbps. With no links in the way, the real job's
27 GB [took 3.1 s](../timeline-of-a-join.md) on one machine, and 12.4 GB took 1.6 s.
A streaming run's state is now [pulled during the program's imports](../early-pull.md), so `join` itself takes 0.2 to 0.6 s if the links have brought it by then.

**Test.** `tests/known/test_views.py::test_2_gb_join_within_2_s`
