# Joins of 2 GB or more take over 2 s

Subject: Views. Rank 4. Open.

**Found by** a model's reading of the project's own record. 24 GB took 3.5 to 6 s on one machine and
cost the group 0.5 to 2.7 s. Between machines, 41 of 55 joins of 2 GB took over 2 s.

**Cause.** Mostly the links. 2 GB needs 3.2 s at the 5 Gbps that those machines had, and 24 GB needs
96 Gbps for 2 s. Nothing was tried.

**Test.** `tests/known/test_views.py::test_2_gb_join_within_2_s`
