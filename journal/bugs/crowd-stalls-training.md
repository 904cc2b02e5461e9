# 25 joiners on the same donors stall training

Subject: Views. Rank 4. Open.

**Found by** an independent test, by a model. At 300 MB they took 7 to 8 s, stalled steps for 2 s
and cost 4.6 to 4.9 s of training in all. At 8fad8a0 they took 4 s, and cost 1 s or less.

**Cause.** The longest step was a storm of streams, which [is gone](../granted-streams.md). The rest is a lack of cores: with a machine for each worker, 24 joins cost 0.05 to 0.13 s of training.

**Tried.** [Six changes](../crowd-costs.md#where-the-time-goes) that save CPU gained about a fifth together, and [five more](../granted-streams.md#what-failed) nothing.

**Now.** On 32 shared cores the longest step takes 0.9 to 1.1 s. [The benchmarks](../../docs/benchmarks.md#crowds) have the figures, and [the journal](../granted-streams.md#the-limit-of-one-machine) has the limit.
In one run 40 all joined, in 13.4 s, and cost 11.3 s. Earlier, on a busy host, none of 40 had joined when the run ended after 18 s.
On 160 separate machines, 40 joiners behind one link cost no training while the syncs were small. With syncs that filled 40% of the links, training fell to 52% for two minutes around 25 joins.

**Test.**
`tests/known/test_views.py::test_a_crowd_on_the_same_donors_costs_the_group_under_a_second`. Its eight joiners show the stall only on a busy machine.
