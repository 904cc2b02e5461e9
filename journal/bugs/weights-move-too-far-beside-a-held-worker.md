# A worker that was held back still moved a quiet part more than all the others

Subject: Training. Rank 2. Fixed.

**Found by** one of five whole runs of the suite, at 8e575bc. One worker of three had 1,000 times the rate in one group of
parameters, under streaming with four parts and no sampler. It was held back and named at sync 0. Yet after 33 steps some of the
group's weights had moved by 0.074, where the test allows 0.066. With eight runs at once on three cores, 2 of 24 failed.

**Cause.** A trace of every sync showed it. A held worker's offers were clipped to the size of the others' *largest* part, so that a
rare sample or an expert can move a part that the others leave alone. Here the last part held a bias that moves 20 times as fast as
the weights. So in the other three parts the held worker sent 0.080 where the sound ones sent 0.004. Even at an eighth of the weight,
it made 55% of their move for as long as it ran, and a quieter part would have fared worse. With the workers in step, the weights moved
1.94 times as far as they should, just under the test's bound of 2.

Timing did the rest. The first round of clipped offers has the full weight. If the worker misses a sync in it, one of those comes after
the bias's size is known, and moved a part by 0.021 at once.

**Fix.** Once a worker has been out of line in every part for a whole round, neither one rare sample nor one expert among ordinary
parts explains it. Each of its offers is then clipped to that part's own median, unless nobody else moves the part. The weights now move no further than
without it. The first round is unchanged, since it cannot be told from a rare sample.

**Test.** `tests/torch/schemes/test_rates.py::test_a_held_worker_moves_a_quiet_part_no_further_than_the_others_do` keeps the workers in step,
allows 1.01 times the sound move from the first step on, and failed without the fix. The test with free timing keeps its bound, and now measures 32 steps
from the end of that first round.
