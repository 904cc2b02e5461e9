# One bad sample got workers dropped, if loads were slow and `collate_fn` refused a single sample

Subject: Training. Rank 4. Fixed.

**Found by** an independent test of the latest fixes, by a model. 028297a did not do it.

**How it showed.** Three `Replica` workers loaded batches of 32 in 1 s, with a `collate_fn` that needs pairs. One sample was unreadable. Those that met it were dropped and caught up, and the run took 65 s for 31 s. Nothing was lost.

**Cause.** Such a program's [probes](pairing-collate-makes-one-bad-sample-an-outage.md) are whole batches with one new sample each, and six in a row must load. So the failure cost 10.4 loads, and a worker is dropped after six steps' time.

**Fix.** Six samples drawn at random go into one batch. If it loads, and slowly, that is the same evidence as six probes. Otherwise the probes go on as before. Probing with pairs was not built: a `collate_fn` that needs, say, two labels would refuse
many, and that would look like an outage.

**Cost.** One more load in an outage, or where loads are quick. The failure now costs 5.4 loads. No worker was dropped in 5 runs with loads of 1 or 2 s, though [some time is still lost](slow-pairs-cost-a-worker-its-step.md).

**Test.** `tests/torch/test_bad_data.py::test_slow_data_in_pairs_is_probed_with_one_batch` and `test_slow_data_in_pairs_hides_no_outage`
