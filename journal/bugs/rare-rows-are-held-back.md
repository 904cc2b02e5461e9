# The guard against wild offers threw away samples that train a rarely used part

Subject: Training. Rank 1. Fixed.

Found by an independent test of the adapter, by a model. The new [guard](one-wrong-rate-ruins-streaming.md) caused it. In a part that
most workers left alone, the usual offer was only the weight decay, so the one offer that held real work lost 97% of its effect.

The wrong guess was that a part's offers are alike on sound workers. A worker is now held back only if most of its last round's offers were
too large, and only if there are at least three parts. What is usual is never less than the median over all parts.

An offer for the whole model was first judged alone, and then by two of three in a row. An independent test lost most of ten rare samples either way, so the guard was taken out of plain `DiLoCo`, and does nothing with one or two parts.

That [let first offers pass](first-wild-offers-pass.md), and was later [replaced](../wrong-rates.md).

Test: `tests/torch/schemes/test_streaming.py::test_a_rare_sample_in_a_part_that_hardly_moves_counts_in_full`.
