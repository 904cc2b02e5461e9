# A second outage skips the batches that the first put off

Subject: Training. Rank 1. Fixed.

**Found by** an independent test, by a model.

**How it showed.** A third of the data was away for 15 s, and for 30 s more at the epoch's end, over five minutes later. Over 100 sound samples were skipped.

**Cause.** A batch that was put off kept the time of its first failure. When it failed again five minutes later, that was taken for one long failure, although nobody had looked in between.

**Fix.** A worker that has put batches off looks once a minute whether the storage is back. It blames such a batch only if it has itself seen the outage last for five minutes. So a recent joiner waits once for a corrupt file at the epoch's end. Two outages with less than a minute between them can still count as one.

**Test.** `tests/torch/data/test_putting_off.py::test_a_second_outage_of_the_same_file_has_five_minutes_of_its_own`
