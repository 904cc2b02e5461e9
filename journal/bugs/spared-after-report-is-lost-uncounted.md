# A restore left sound samples out of some parts, and `skipped` did not count them

Subject: Training. Rank 2. Fixed.

**Found by** an independent test of the fixes to training, by a model.

**How it showed.** One of a streaming pair raised an unrelated exception. The other saved two commits later, and was restored. The four parts lacked 23, 27, 26 and 26 samples, and `skipped` was 23.

**Cause.** When a batch that some part still lacked was dealt again, all samples that were banned by then were taken as counted already. Those that were banned after its report were not.
[The prompt verdict for the last worker](last-worker-keeps-a-lent-fatal-sample.md) made that common.

**Fix.** Each batch's record lists the samples that it leaves out, and a sample is counted when it enters that list. So later bans are counted when the batch is dealt again.

**Cost.** None that shows. A checkpoint that was saved between 028297a and this fix, with such a batch, may count a banned sample twice.

**Test.** `tests/data/test_carrying.py::test_a_sample_that_is_banned_while_a_part_lacks_it_is_counted_once`
