# The guard against wild offers holds back a rare sample in a dense model

Subject: Training. Rank 2. Fixed.

**Found by.** An independent test of the fixes to streaming, by a model.

**How it showed.** Under SGD with 4 or 12 parts and no fault, ten rare samples each had 58% of their effect, `skipped`
stayed 0, and healthy workers were told to check their rate. 028297a gave each its full effect.

**Cause.** [The guard](one-wrong-rate-ruins-streaming.md) takes large offers for most parts as a wrong rate. In a dense
model one sample enters every part's next offer. It must move a round's distance to over five times the usual.

**Fix.** A batch whose offer is held back goes to another worker, and counts in full if that one's is as large. [The decision](../wrong-rates.md) has the options that lost.

**Cost.** One worker's round for each such sample. Without a sampler, the sample counts clipped.

**Test.** `tests/torch/schemes/test_streaming.py::test_a_rare_sample_in_a_part_that_hardly_moves_counts_in_full`, with all rows
