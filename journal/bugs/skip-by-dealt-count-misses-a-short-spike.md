# The manual's count for `skip_samples` could be 0

Subject: Training. Rank 2. Fixed.

**Found by** an independent test, by a model. No release had it.

**How it showed.** A streaming worker saved, and a spike took its next 30 steps. `sampler.dealt` was the same before and after, so the restore skipped nothing, and all 120 of the spike's samples came again.

**Cause.** [The manual's recipe](crowd-of-joiners-reaches-past-a-skip.md) was the bare difference of two counts, and `dealt` rises only when a lease is refilled. Any skip takes all the leases, but 0 means that there is no skip.

**Fix.** The recipe adds one. No code has changed. A skip of 0 cannot take the leases, since it is the default, and programs pass it to every ordinary restore. And `dealt` cannot rise between refills without ceasing to be the count of dealt samples.

**Cost.** At most one more batch is skipped from each set of sources.

**Test.** `tests/data/test_skips.py::test_the_manuals_count_skips_a_spike_during_which_nothing_was_dealt` takes the expression from the manual.
