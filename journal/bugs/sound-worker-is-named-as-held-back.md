# A sound streaming worker was named as held back

Subject: Training. Rank 4. Fixed.

**Found by** an independent test, by a model, which delayed threads at random. Three workers synced four parts, each sample moved only its own weights,
and one worker had a flipped weight. That one was held back at sync 12, as it should be. In two runs the log later named a sound worker too, for offers of 66 and 180 times the usual size.
Every sample still counted once, so it cost a false warning and some repeated steps.

**Cause.** With such data, every offer of a round may hold only an earlier offer's rounding error, which is about a two-hundredth of it. The screening remembered one round, so the next real offer looked outsized.
Apart from that, the first worker to offer a part that moves far more than the parts before it was compared with those.

**Fix.** The largest medians of the two rounds before are a floor under the median. A part's first verdict waits until most of the trainers at work have offered it.

**Tests.** `tests/outer/test_screening.py::test_a_round_of_nothing_but_rounding_errors_gets_nobody_held` and the one after it.
`tests/torch/schemes/test_rates.py::test_every_sample_counts_beside_a_wild_worker_or_a_flipped_weight` checks who is named, at the real timing too.
