# One bad sample made a short outage last five minutes, and hid the next

Subject: Training. Rank 2. Fixed.

**Found by** an independent test of a new fix, by a model.

**How it showed.** The batch that met an outage of 20 s also had a corrupt sample. The worker waited the whole five minutes, took the outage's share for the data's own, and gave up about 500 sound samples in the next outage.

**Cause.** [The pooled test](../outage-test.md) ended a wait only when the batch itself loaded.

**Fix.** The worker also tries again some of the samples that failed. Once one loads, it forgets that outage and judges the batch afresh.

**Cost.** Up to 16 more reads for each try in a wait.

**Test.** `tests/torch/data/test_outages.py::test_a_bad_sample_does_not_prolong_an_outage_or_hide_the_next`
