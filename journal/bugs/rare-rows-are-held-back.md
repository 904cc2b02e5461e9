# The guard against wild offers threw away samples that train a rarely used part

Subject: Training. Rank 1. Fixed.

Found by an independent test of the adapter, by a model. This round's [guard](one-wrong-rate-ruins-streaming.md) caused it. In a part that
most workers left alone, the usual offer was only the weight decay, so the one offer that held real work lost 97% of its effect.

The wrong guess was that a part's offers are alike on sound workers. A worker is now held back only if most of its last round's offers were
too large, if there are several parts. What is usual is never less than the median over all parts.

Cost: with many parts, a worker that goes wild in mid-run is held back only after half a round. Asking for three large offers under plain `DiLoCo` too let a wild
round through, so an offer for the whole model is judged alone. A sample that alone makes such an offer five times as large is held back with it.

Test: `tests/torch/test_streaming.py::test_a_rare_sample_in_a_part_that_hardly_moves_counts_in_full`.
