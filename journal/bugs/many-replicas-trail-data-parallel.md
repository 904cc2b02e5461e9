# Both DiLoCos end behind data-parallel training in a large group

Subject: Training. Rank 4. Open.

**Found by** a reading of the project's own record, by a model.

**How it shows.** On a tiny model at equal tokens, the loss of 160 workers ends [20% higher](../streaming-curves.md). The default round of 100 steps has not been measured.

**Cause.** Each worker's own batches are small, so its steps are mostly noise, and the mean of their moves is short.

**What was tried.** Outer rates from 0.7 to 2.0 and momenta of 0.8 and 0.9 gained under 1%. A momentum that warms up has not been tried.

**Test.** `tests/known/test_training.py`
