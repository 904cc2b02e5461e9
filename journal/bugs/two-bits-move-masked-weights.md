# At 2 bits, a weight that a mask holds still gets its neighbors' rounding noise

Subject: Training. Rank 2. Open.

**Found by** a reading of the project's own record, by a model.

**How it shows.** With `bits=2`, under streaming or `Quantized`, a weight with no gradient moves a little, in no direction. The default of 4 bits [keeps it exact](masked-weights-get-noise.md).

**Cause.** None of the four levels is zero.

**Tried.** A level for zero leaves only two others. It kept masked values at exactly 0, and raised the held-out loss from 1.979 and 1.993 to 2.109 and 2.121. That entry has the method.

**Left to try.** The sign of a row's scale is unused, and could say that this row has a level for zero. Only rows with a zero would then pay. A one-layer transformer was trained on text for eight rounds of 25 steps, with the 2-bit errors carried over. Of its 1,140 rows that had moved, so many held an unmoved value in the last round:

| weights | rate | any unmoved value | an unmoved value that is itself zero |
| --- | --- | --- | --- |
| float32 | 0.001 | 0.1% | none |
| bfloat16 | 0.001 | 85% | none |
| bfloat16 | 0.0001 | 88% | none |

So that rule is free for float32 weights, and would cost bfloat16 ones nearly all of the 7%. For those, only a row with a weight that is zero and unmoved should take the level. That covers pruning, but no mask that holds other values.
It has not been built. It needs a new reduction, in the native offer, sum and step and in their twins for the GPU.

**Test.** `tests/known/test_training.py::test_at_two_bits_a_weight_that_a_mask_holds_still_does_not_move`
