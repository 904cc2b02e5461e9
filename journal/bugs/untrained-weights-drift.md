# Quantizing made untrained weights drift in one direction

Subject: Training. Rank 2. Fixed.

Found by an independent test, by a model. No level of a quantized block is zero, so a zero lies midway between two levels. Every encoder rounded such ties upwards.
Error feedback corrects that in an offer, unless the model is in bfloat16. Nothing corrects it in a sum, where two offers' roundings cancel whenever their scales are equal.

The table shows how far weights moved in 1,000 rounds at 4 bits, when a mask held half of each block still. The unit is one worker's move in a round.

| updates | workers | trained weights, standard deviation | masked weights before, mean ± deviation | after |
| --- | --- | --- | --- | --- |
| Gaussian, float32 model | 2 | 26.9 | 0.1 ± 3.0 | 0.3 ± 3.0 |
| Gaussian, bfloat16 model | 2 | 26.8 | -2.0 ± 3.0 | 0.2 ± 2.8 |
| All of one size, as with a sign optimizer | 2 | 22.8 | **-21.6 ± 10.9** | 0.8 ± 2.0 |
| The same | 16 | 13.3 | -1.0 ± 1.5 | -0.2 ± 0.9 |
| One value in 64, bfloat16 model | 16 | 1.4 | -0.9 ± 1.3 | 0.0 ± 0.3 |

One bit of a hash of each block's values now says which way its ties go, in the tensor code, the native offer and the sum. Decoding is unchanged, and so is every stored state.
A direction that depends only on the position would leave each weight its drift. A level for zero changes the rows' format, and came later.

Cost: the offer of a 7B model's part takes 18 ms on one core, where it took 12. The noise itself [has its own entry](masked-weights-get-noise.md).

Test: `tests/torch/schemes/test_streaming_rule.py::test_weights_that_a_mask_holds_still_do_not_drift`.
