# The last worker got a batch on which two others had raised an exception

Subject: Training. Rank 2. Fixed.

**Found by** an independent test of the fixes to the sampler, by a model, as a lead.

**How it showed.** Five workers met two fatal samples within 80 batches of each other. Each sample cost two workers, and then the fifth died on one of them.

**Cause.** The last worker was spared only in a calm group, and each batch took the other's deaths for preemptions.

**Fix.** Two exceptions on one batch spare the last worker whoever else has died. With two samples at random among 12,000, five or six workers had all
died in 6 of 80 simulated runs, and now in none. [Silent deaths](two-silent-samples-end-the-last-worker.md) are still open.

**Cost.** A sound batch on which two workers raise for other reasons is now also spared in a group that is not calm. It is counted and logged, and later epochs get it back.

**Test.** `tests/worker/test_blame.py::test_a_batch_on_which_two_workers_raised_spares_the_last_whoever_else_has_died`
