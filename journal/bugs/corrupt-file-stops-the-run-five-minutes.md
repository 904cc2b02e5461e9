# A ruined file in data that is read in order stops each worker for five minutes

Subject: Training. Rank 4. Open.

**Found by.** An independent test of the fixes to the sampler, by a model.

**How it showed.** With `shuffle=False` and one of ten files corrupt, an epoch took 339 s where 028297a took 18. No
sound sample was lost.

**Cause.** It is the price of [waiting out an outage behind a cache](cached-outage-skips-data.md). Until the wait ends,
both look like a sudden large share of unreadable samples. Losing sound samples was worse, so that fix stays.

**Tried.** Nothing yet. Samples that were never read, and so cannot be in this worker's cache, might shorten the wait. A
file-level cache or one that workers share defeats that.

**Test.** `tests/known/test_blame.py::test_a_ruined_stretch_of_data_that_is_read_in_order_is_not_waited_for`
