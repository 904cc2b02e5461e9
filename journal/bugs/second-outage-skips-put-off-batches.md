# A second outage skips the batches that the first put off

Subject: Training. Rank 1. Fixed.

**Found by** an independent test, by a model.

**How it showed.** A third of the data was away for 15 s, and for 30 s more at the epoch's end, over five minutes later. Over 100 sound samples were skipped.

**Cause.** A batch that was put off kept the time of its first failure. When it failed again five minutes later, that was taken for one long failure, although nobody had looked in between.

**Fix.** A worker that has put batches off looks between batches whether the storage is back. It blames such a batch only if it has itself seen the outage last for five minutes. So a recent joiner waits once for a corrupt file at the epoch's end.

At first it looked once a minute, so two outages with a shorter gap counted as one. It now looks as often as takes 1% of its time, counting the prefetched batch that a look drops, and at least once a minute.

**Cost.** That 1%, while some of its batches are put off.

**Limit.** A gap between two looks leaves no trace, so nothing can tell it from one long outage. Where a look and a batch's load take 10 ms together, that is a gap of a second, or of one step. Where failing reads hang, it is still a minute.

**Test.** `tests/torch/data/test_putting_off.py::test_a_second_outage_of_the_same_file_has_five_minutes_of_its_own` and `test_so_has_one_that_follows_the_first_within_a_minute`
