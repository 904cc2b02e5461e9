# 25 joiners on the same donors stall training

Subject: Views. Rank 4. Open.

**Found by** an independent test, by a model. At 300 MB they took 7 to 8 s, stalled steps for 2 s
and cost 4.6 to 4.9 s of training in all. At 8fad8a0 they took 4 s, and cost 1 s or less.

**Cause.** On one machine, mostly [a lack of cores](../crowd-costs.md). It is not known whether the donors' queues add to it:
with slowed clocks, one step near a crowd's start still took 0.7 to 1.2 s.

**Tried.** [Six changes](../crowd-costs.md#where-the-time-goes) that save CPU gained about a fifth together.

**Now.** [The benchmarks](../../docs/benchmarks.md#joins-of-300-mb) have the figures, and [a profile](../event-driven-pull.md#what-stands-in-the-way) has the causes.
In one run 40 all joined, in 13.4 s, and cost 11.3 s. Earlier, on a busy host, none of 40 had joined when the run ended after 18 s.
On 160 separate machines, 40 joiners behind one link cost no training while the syncs were small. With syncs that filled 40% of the links, training fell to 52% for two minutes around 25 joins.

**Test.**
`tests/known/test_views.py::test_a_crowd_on_the_same_donors_costs_the_group_under_a_second`. Its eight joiners show the stall only on a busy machine.
