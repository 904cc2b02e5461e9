# One bad sample gets workers dropped, if loads are slow and `collate_fn` refuses a single sample

Subject: Training. Rank 4. Fixed.

**Found by** an independent test of the latest fixes, by a model. 028297a did not do it.

**How it showed.** Three `Replica` workers loaded batches of 32 in 1 s, with a `collate_fn` that needs pairs. One sample was unreadable. Those that met it were dropped and caught up, and the run took 65 s for 31 s. Nothing was lost.

**Cause.** Such a program's [probes](pairing-collate-makes-one-bad-sample-an-outage.md) are whole batches with one new sample each, and six in a row must load. So the failure cost 10.4 loads, and a worker is dropped after six steps' time.

**Tried.** In 3f14296 six samples drawn at random went into one batch. If it loaded, and slowly, that stood for six probes. Probing with pairs was not built: a `collate_fn` that needs, say, two labels would refuse
many, and that would look like an outage.

The failure then cost 5.4 loads, and no worker was dropped in 5 runs with loads of 1 or 2 s. But that one probe [hid an outage](one-probe-hides-an-outage-in-pairs.md) and lost sound samples, which is worse, so it was undone.

**Fix.** A probe reads one sample, and fails if the data set raises or gives `None`. It runs `collate_fn` only if that takes a single sound sample, since some programs open their files there. No probe is filled with other samples.

**Test.** `tests/torch/data/test_bad_data.py::test_slow_data_in_pairs_is_probed_within_six_loads`
