# An outage behind a cache was taken for bad samples

Subject: Training. Rank 1. Fixed.

**Found by.** An independent test of the PyTorch adapter, by a model.

**How it showed.** The storage was away for 5 s, and the data set kept 16 files in memory. Up to 2,100 of 9,600 sound
samples were given up.

**Cause.** The storage counted as working if any control batch loaded, and the first control was the batch that had just
been read.

**Fix.** Before a sample is blamed, up to 64 others are drawn at random, and [fewer if they are slow](probes-get-the-worker-dropped.md). If far more of them fail than have so far, the worker
waits. What still fails after five minutes is the data's own fault, and becomes the usual share.

Requiring most control batches to load lost: with 5% of bad samples nearly every batch fails. Reading earlier samples
again lost too, since a page cache holds exactly those.

**Cost.** Each unreadable batch costs up to 64 more reads. A data set with a large ruined stretch stops each worker once for
five minutes.

**Test.** `tests/torch/data/test_bad_data.py::test_an_outage_that_a_cache_hides_in_part_blames_no_sample`
