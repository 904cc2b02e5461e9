# Three workers that left in good order got sound samples banned

Subject: Training. Rank 1. Fixed.

**Found by.** An independent test of streaming DiLoCo, by a model.

**How it showed.** A streaming group shrank from five workers to two, with no crash and no bad sample. In some runs,
samples were given up for the rest of the run.

**Cause.** Two things. The group could not tell a leave from a death, since a sidecar leaves for its dead trainer too.
And the odds assumed that a death hits one share, while a lease holds some fifteen batches for as many steps. Three
kills by chance banned samples just as often.

**Fix.** A trainer that closes its worker says why, and the record that removes it carries that: [why a worker
went](../farewells.md). A leave in good order is no evidence. The odds now count batches, and how many a vanished worker
held.

**Cost.** The group's records and petitions gain a field, and the sampler's batches two, which a restore fills in. A
sample that kills silently under either DiLoCo now takes a fourth worker in a small or young group. A program that
swallows an exception and then leaves looks innocent.

**Test.** `tests/data/test_quarantine.py::test_workers_that_go_by_chance_cost_no_sample_of_their_leases` and
`test_every_apply_learns_whether_a_worker_left_in_good_order`
