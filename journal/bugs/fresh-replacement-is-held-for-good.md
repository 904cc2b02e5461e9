# A sound worker that replaces all trainers of a converged run can be held back for good

Subject: Training. Rank 3. Open.

**Found by** a test of the suite that failed once on overloaded cores, traced by a model.

**How it shows.** A tiny model had trained for 150 syncs when both its trainers died beside stable holders. The replacement's fresh AdamW made offers of 10.7 times their last ones.
It was held back, and training stopped, as the log and `status` said.

**Cause.** The dead were still members at its first offer, so their last sizes go on voting against it. That is what [keeps a wild worker held when it is left alone](held-worker-is-released-when-alone.md). This is from reading, and from staging it on the rule alone.

**Not tried.** The group could remember how large a fresh optimizer's sound offers have been, and allow a newcomer that.

**Test.** `tests/known/test_offers.py::test_a_sound_replacement_of_all_trainers_is_not_held_for_good`. `test_stable_holders_keep_the_run_alive_when_every_worker_dies` counts as an expected failure if, and only if, it times out with its replacement held back.
