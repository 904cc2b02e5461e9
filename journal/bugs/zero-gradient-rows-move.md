# Quantizing moved an embedding's row for padding off zero

Subject: Training. Rank 2. Fixed.

Found by an independent test of the adapter, by a model. Under `Quantized(4)` and under streaming, a model that sums embeddings then gave
other answers for other amounts of padding.

No level of a block is zero, and blocks run across rows. Each worker now says whether it left those rows alone, and if all did, the mean is
zeroed there. Always zeroing it would freeze a row that a tied output layer trains. A level for zero would change the sums' format and the
measured curves.

Cost: [a bit for each row](one-padding-row-moves-the-others.md) in each note. Other masked weights [have their own entry](masked-weights-get-noise.md).

Test: `tests/torch/schemes/test_outer.py::test_the_row_for_padding_moves_only_if_it_is_trained`.
