# Two wild workers of five could count in a run's first round

Subject: Training. Rank 2. Fixed.

**Found by** ending an epoch before any worker had been in line for a whole round, with two workers of five at 100 times the rate.
In 4 of 12 runs some samples moved the weights by 33 to 50, where 1 is the most that a sound worker gives.

**Cause.** While nobody is trusted, held batches went to any worker that was not held, even one that had yet to make an offer. The second wild worker
got the first one's batches, made as large an offer from them, and so vouched for them.

Reading the rule showed a second way. The first sync waited for a majority of the trainers to offer, and the wild could be the majority of those.

**Fix.** Held batches go to workers that have made an offer in line, and only they can vouch, as long as there is one. If the first offers
differ more than eightfold, the first sync waits for every trainer that is at work. If the wild workers alone move the run's first part, there is
nothing to compare them with. The manual lists that limit.

**Tests.** `tests/outer/test_screening.py::test_two_wild_workers_do_not_vouch_for_each_other_before_anybody_is_trusted` and
`::test_wild_workers_gain_no_majority_by_reaching_the_first_sync_early`.
