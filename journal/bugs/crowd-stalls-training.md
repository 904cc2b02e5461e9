# 25 joiners on the same donors stall training

Subject: Views. Rank 4. Open.

**Found by** an independent test, by a model. At 300 MB they took 7 to 8 s, stalled steps for 2 s
and cost 4.6 to 4.9 s of training in all. At 8fad8a0 they took 4 s, and cost 1 s or less.

**Cause.** On one machine, mostly [a lack of cores](../crowd-costs.md). It is not known whether the donors' queues add to it:
with slowed clocks, one step near a crowd's start still took 0.7 to 1.2 s.

**Tried.** The scenario at a twentieth of its sizes and rates, and eight joiners on three donors.
Only four cores that others shared were at hand, and the lab reported that the machine set the pace
in every run that gave a report. Steps took up to 5 s and 1.5 s, which says nothing of the cause. It
needs an idle machine of 32 cores, and a bisection from 8fad8a0.

The test's scenario (12 MB, three donors, steps of 0.4 s) was later played at df6785d, on four cores
of a host with a load of 35 to 96. The longest gap between steps was 0.42 s with 2 joiners, 0.68 and
0.72 s with 8, and 1.30 and 1.20 s with 25. So the test's eight joiners do not always show the stall.
With 25, 28 workers shared those cores, so the gap could not be laid to the links. No fix was tried.

**Test.**
`tests/known/test_views.py::test_a_crowd_on_the_same_donors_costs_the_group_under_a_second`, which a
busy machine fails too.

**Now.** On 32 cores at 1227f051, `pile-up` has a p95 of 6.2 and 6.5 s, and training loses 3.5 and 4.1 s. On 160 separate machines, 40 joiners behind one link cost no training.
