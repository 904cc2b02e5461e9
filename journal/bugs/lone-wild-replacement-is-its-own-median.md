# A wild worker that came after all trainers had gone ruined the model

Subject: Training. Rank 1. Fixed.

**Found by** an independent test under faults, by a model. 22d16f27 did it too.

**How it showed.** A held worker with 1,000 times the rate was paused for 5 s, and dropped. The sound trainers left, a holder kept the run, and it woke before their replacements. The loss went from 0.001 to over 200.
It did the same if it was simply the first replacement.

**Cause.** Those that had left [voted on a worker in doubt](held-worker-is-released-when-alone.md) only through that worker's own standing. A dropped or new worker has none, so it was its own median.

**Fix.** The state records how many trainers the run has had lately. That number halves with each round of sound offers, down to those at work, but not below two. While every trainer is in doubt, the last sizes vote for those that are missing.
A sound replacement has [the allowance for a new optimizer](fresh-replacement-is-held-for-good.md). `found` clears the number, so that one worker may go on from a large run's checkpoint at any rate.

**Cost.** After all trainers have gone, a rate that is raised more than eightfold on purpose needs over half as many workers as there were, or a restore. The offers of a run that never had two trainers are not checked, but [a replacement with another rate is refused](../recorded-inner-settings.md) before it makes any.

**Tests.** `tests/outer/test_new_optimizers.py::test_wild_workers_that_come_after_all_others_have_gone_are_held` and `tests/torch/schemes/test_replacements.py::test_one_worker_may_found_a_pairs_run_again_at_a_far_higher_rate`.
