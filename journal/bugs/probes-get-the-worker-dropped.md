# One unreadable sample of a slow data set got its workers dropped

Subject: Training. Rank 2. Fixed.

**Found by** an independent test of a new fix, by a model. At 0.1 s a sample, the 64 probes [for an
outage](cached-outage-skips-data.md) outlasted the group's patience. The drops counted as deaths,
and sound samples were banned.

**Fix.** After 0.25 s, six probes in a row that load are enough. Stopping at the first that loads
lost, since a cache would then hide an outage too often.

**Cost.** Where loads are slow and a cache holds most of the data, an outage is more easily missed.

**Test.**
`tests/torch/data/test_bad_data.py::test_a_slow_data_set_is_not_probed_for_so_long_that_the_worker_is_dropped`
