# Reads that timed out made a cached outage look like bad samples

Subject: Training. Rank 2. Fixed.

**Found by.** A reading of [the fix for slow probes](probes-get-the-worker-dropped.md), by a model.

**How it showed.** With 60% or 75% of the data cached, and other reads failing after 0.3 s, sound samples were reported as unreadable.

**Cause.** One read that timed out used up the 0.25 s for probes, and six cached samples in a row then ended them.

**Fix.** Probes that fail count against that time only while no more fail than usual. Never counting them was tried first, and a test found that 5% of
dead links then cut training to 70%. Going on while unusually many had failed lost: one bad sample among the probes of a slow
data set would bring back all 64.

**Cost.** More probes where unusually many fail. If cached samples are slow too, six in a row end the probes, and the batch [is tried again at its epoch's end](first-failures-of-an-outage.md).

**Test.** `tests/torch/data/test_bad_data.py::test_an_outage_whose_reads_time_out_is_not_hidden_by_a_few_cached_samples`
