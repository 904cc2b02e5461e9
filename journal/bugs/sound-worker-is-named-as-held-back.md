# A sound streaming worker is named as held back

Subject: Training. Rank 4. Open.

**Found by** an independent test, by a model, which delayed threads at random. Three workers synced four parts, each sample moved only its own weights,
and one worker had a flipped weight. That one was held back at sync 12, as it should be. In two runs the log later named a sound worker too, for offers of 66 and 180 times the usual size.
Every sample still counted once, so it cost a false warning and some repeated steps.

**Cause.** It has not been traced. With such data most offers hold only an earlier offer's rounding error, so the median is probably tiny when one worker alone has a sample for the part.

**Test.** It depends on timing, and has not been seen in lockstep. `tests/torch/schemes/test_rates.py::test_every_sample_also_counts_if_the_workers_are_not_in_lockstep`
checks that no sample is lost at the timings that show it.
