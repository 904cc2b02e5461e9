# A run that was restored with fewer epochs could never end

Subject: Training. Rank 3. Fixed.

**Found by** an independent test under faults, by a model.

**How it showed.** A worker died, and the run was then restored or handed over with fewer `epochs`. No worker got a batch again, and `batches` never returned.

**Cause.** A suspect batch keeps its samples out of other epochs until it has been tried. One that lay in an epoch beyond the new end was never tried.

**Fix.** Only batches before the run's end hold others back.

**Test.** `test_a_run_that_is_restored_with_fewer_epochs_soon_after_deaths_ends` in `tests/data/test_sampler_faults.py`.
