# One bad sample costs a worker its step, if loads are slow and `collate_fn` refuses a single sample

Subject: Training. Rank 4. Fixed.

**Found by** a rerun of the case of [an earlier bug](slow-pairs-are-probed-until-the-worker-is-dropped.md), by a model.

**How it showed.** Even with the single probe of 3f14296, which was later undone, the worker misses its deadline, and the batch is tried five times for three. With loads of 1 s the run took 48 s, and 31 s at 028297a. With the bad sample last in its batch, it took 53 s for 46 s. Nothing is lost.

**Cause.** Ruling out an outage takes at least three loads more than at 028297a: two to see that `collate_fn` refuses single samples, and the probes.

**Tried.** One probe for six took the failure from 10.4 loads to 5.4. Asking only one sample whether it loads alone would save another, but [hid an outage](dropping-collate-hides-an-outage.md).

**Fix.** A probe reads one sample, and fails if the data set raises or gives `None`. It runs `collate_fn` only if that takes a single sound sample, since some programs open their files there. No probe is filled with other samples.

**Test.** `tests/torch/data/test_bad_data.py::test_one_bad_sample_in_slow_pairs_does_not_make_a_worker_miss_its_deadline`
