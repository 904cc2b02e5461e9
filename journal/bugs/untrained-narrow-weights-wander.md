# A 16-bit model's weights went on moving with no gradient

Subject: Training. Rank 1. Fixed.

**Found by** an independent test, by a model.

**How it showed.** Under streaming, rows of a bfloat16 embedding that had had no gradient for 100 rounds moved by 3.6% in the next 400. At 2 bits and a momentum of 0.9 they moved by 55%, and shrank by 31%.

**Cause.** [An earlier fix](narrow-model-offers-its-rounding.md) dithers an offer's rounding error into the model. One value that is a level off gives its block's 63 zeros an error of a fifteenth of a level, which became four new such values.
Each dither also followed from the last, on which the error depends, and so was biased.

**Fix.** Where an offer's code shows that a value moved by less than a level, it did not move at all, and it takes no error back. So a block's remainder shrinks in every round. A block that then repeats would err alike each time, so a 16-bit model's ties go each way in turn.
The dither is drawn anew for each sync.

The first fix rounded away every error under a margin, an eighth of a level at 4 bits. An independent test showed that trained weights with a steady move then went up to a third too far or too short, so it was replaced.

The table is from that first fix. It has the untrained weights' mean change and its deviation, in percent of their size, for one simulated worker at 4 bits.

| rounding of the shift | at rest | masked, beside trained ones | beside one steady move |
| --- | --- | --- | --- |
| Dithered, as before | -0.9 ± 13.7 | -7.1 ± 20 | 0.1 ± 0.9 |
| To the nearest | 0.0 ± 0.02 | -1.7 ± 17 | 2.1 ± 0.3 |
| With the margin, and ties in turn | 0.0 ± 0.02 | -7.4 ± 20 | 0.0 ± 0.6 |
| The same, drawn anew | 0.0 ± 0.02 | -0.2 ± 27 | 0.0 ± 0.6 |

**Cost.** Seven more vector operations for each value of a sync's shift.

**Tests.** `tests/torch/schemes/test_narrow_models.py::test_weights_come_to_rest_once_they_get_no_gradient` and `test_a_steady_small_move_keeps_its_size_beside_a_larger_one`.
