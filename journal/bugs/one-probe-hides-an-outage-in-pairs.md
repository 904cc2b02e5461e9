# An outage cost sound samples, if `collate_fn` dropped unreadable ones and needed pairs

Subject: Training. Rank 2. Fixed.

**Found by** an independent test of the fixes, by a model. [The single probe for slow pairs](slow-pairs-are-probed-until-the-worker-is-dropped.md) caused it. 028297a also did it.

**How it shows.** The data set gives `None` for a file that it cannot read in 50 ms. `collate_fn` drops those, and needs an even batch. The storage is away for 20 s, and a cache has the last batch. Three workers gave up
72 to 96 sound samples in 3 runs of 3, counted and logged as bad data. Before that fix they gave up none in 3 runs, and 028297a gave up 120.

**Cause.** The probe has six new samples beside cached ones. All six are dropped, so whole pairs are left, and the failed reads make it slow. That is taken for six sound probes.

**Fix.** That fix was undone, and its stall is the cost. With seven new samples for six the test passes, and none was given up in one run, but two batches were still blamed.

**Test.** `tests/torch/data/test_bad_data.py::test_a_collate_fn_that_drops_samples_and_needs_pairs_hides_no_outage`
