# A `collate_fn` that drops unreadable samples hid an outage, and sound samples were given up

Subject: Training. Rank 2. Fixed.

**Found by** an independent test of the fixes to training, by a model. [The fix for a `collate_fn` that needs pairs](pairing-collate-makes-one-bad-sample-an-outage.md) caused it.

**How it showed.** The data set gave `None` for a file that it could not read, and a cache held a twentieth of the files. In an outage of 4 s, four workers gave up 56 and 80 sound samples in two of four runs.

**Cause.** The last batch still loaded thanks to one cached sample, and its first sample alone did not. That was taken for a need of pairs, so each probe went with the cached sample, and none failed.

**Fix.** As the finder proposed, a `collate_fn` refuses single samples only if every sample of the last batch fails alone.

**Cost.** For such a program, up to one more read of each of that batch's samples after a failure.

**Test.** `tests/torch/data/test_bad_data.py::test_a_collate_fn_that_drops_unreadable_samples_hides_no_outage`
