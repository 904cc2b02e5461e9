# A weight that a mask held still got its neighbors' rounding noise

Subject: Training. Rank 2. Fixed.

**Found by** a reading of the project's own record, by a model.

**How it showed.** Under streaming or `Quantized`, a weight with no gradient moved by [about a tenth](untrained-weights-drift.md) of what the trained ones of its block of 64 did. So a pruned model came out dense.

**Cause.** No level of a quantized block was zero.

**Fix.** At 4 bits, both schemes now use the reduction `"quantized4z"`. Its rows have the same size, and 15 levels, of which the middle one is zero. An offer, each sum and the outer step all keep a zero exact.
[The rows' format](../../docs/reference.md#gradients) is public, and a program that encodes its own would have got wrong sums in silence, so `"quantized4"` stays as it was. The group's protocol has a new version, since
a joiner would otherwise have sent the new rows into an older run's sums. No checkpoint holds any rows, so they all open as before. The sizes that a restored screening remembers are 7% low for one round, against a threshold of 700%.

**Cost.** The levels are 15/14 as far apart, so an offer's rounding error is 7% larger. It goes out with the next offer. These held-out losses of `benchmarks/curves` were measured earlier, with the same quantizer built outside the product.
They are for two seeds, with eight replicas in four regions, 1,000 steps of 64 sequences, rounds of 25, and sums rounded at random. The other curves in the journal were made with 16 levels.

| bits | no level for zero | with one |
| --- | --- | --- |
| 4 | 1.955, 1.958 | 1.947, 1.959 |
| 2 | 1.979, 1.993 | 2.109, 2.121 |

The passes take the same time as before, as far as a busy host shows: 35 to 40 ms against 30 to 39 for a 7B part's offer, 58 to 68 against 67 to 77 for its step, and 81 to 110 against 103 to 116 for a sum of two.
Each form has loops of its own. With the top code as a variable, the step was slower in two of three such pairs, by a quarter or more.

At 2 bits the level costs too much for every row, so [only the rows that hold a zero have it](two-bits-move-masked-weights.md).

**Test.** `tests/torch/schemes/test_outer.py::test_masked_weights_stay_as_they_are_in_a_group`
