# A standby that sets one seeded value keeps all of its old ones

Subject: States. Rank 2. Open.

**Found by** a model's reading of [an earlier fix](promotion-beside-an-average-keeps-first-buffers.md), which admits it.

**How it shows.** A program sets its own seed in the seeded state before `wait`. When it is promoted, its other seeded values, such as BatchNorm's statistics, are still those of the step at which it began to stand by.

**Cause.** The standby decides for the whole seeded state whether it is the program's. Deciding for each value has not been tried, and could mix two workers' values within one object, such as a generator's key and position. A function that is passed to `promote` does not have this fault.

**Test.** `tests/known/test_promotions.py::test_a_standby_that_sets_one_seeded_value_takes_on_a_members_others`
