# A wild worker counted in full while the others were on their first step

Subject: Training. Rank 2. Fixed.

**Found by** a test of the suite that failed once on overloaded cores, traced by a model. That this was the cause of that run is inferred.

**How it showed.** In a streaming pair, a worker with 1,000 times the rate counted for twelve syncs before it was held back.

**Cause.** A run's first sync waits for the trainers that are at work. One whose first step took over 2 s counted as hung, so the first to finish was its own median.

**Fix.** That sync waits up to 10 s for a founding member's first step, as plain DiLoCo's first round does.

**Cost.** A run whose founding majority hangs in its first step loses 8 s more, once. For longer first steps, see [the screening's limits](screening-sees-only-sizes.md).

**Test.** `tests/torch/schemes/test_rates.py::test_the_first_sync_waits_for_sound_workers_whose_first_step_is_slow`
