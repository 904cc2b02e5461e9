# One second's outage late in a checkpoint threw away all that had come

Subject: States. Rank 4. Fixed.

**Found by** an independent test of the fixes, by a model. With 700 MB at 900 Mbit/s and an outage of 1.0 to 1.6 s at 80%, a pull took
16 to 17 s and sent 1.3 GB, and the donors' pools tripled.

**Cause.** [2bde07f](resumed-pull-stops-training.md) judged a stay by its last second. At the pace of a second with no progress, any rest
takes for ever, so the pull began again with larger pools.

**Fix.** Once a second has been fast enough, it takes three slow ones in a row. The same case took 10.7 s and sent 704 MB, in one run.

**Cost.** A link that slows late holds training up for two seconds more: [a resumed pull](resumed-pull-stops-training.md) stopped
steps for 5.35 s, where it had been 3.1 s, in one run each. An outage of over three seconds still begins the pull again.

**Test.** `tests/transfer/test_stays.py::test_a_stay_is_long_if_its_recent_pace_leaves_ten_more_seconds`. Its case of a link that
slows now has three slow seconds, where it had one.
