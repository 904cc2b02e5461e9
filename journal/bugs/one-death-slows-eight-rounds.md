# One death slowed every worker's `apply` for eight rounds

Subject: Training. Rank 4. Fixed.

**Found by.** An independent test of the `Sampler`, by a model.

**How it showed.** With 160 workers and rounds of 500 batches, `advance` took many times as long after a death.

**Cause.** While any batch was suspect, the shuffled indices of every dealt batch were worked out, to look for its
samples.

**Fix.** Only a batch of a later epoch than a suspect can be barred, so only those are looked at. The case now takes 0.5
s in each round, before and after the death.

**Cost.** None. Rounds across an epoch's end still do that work.

**Test.** `tests/data/test_quarantine.py::test_one_death_makes_no_batchs_samples_be_worked_out`
