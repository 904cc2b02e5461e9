# At 2 bits, a weight that a mask holds still gets its neighbors' rounding noise

Subject: Training. Rank 2. Fixed.

**Found by** a reading of the project's own record, by a model.

**How it shows.** With `bits=2`, under streaming or `Quantized`, a weight with no gradient moves a little, in no direction. The default of 4 bits [keeps it exact](masked-weights-get-noise.md).

**Cause.** None of the four levels is zero.

**Tried.** A level for zero leaves only two others. It kept masked values at exactly 0, and raised the held-out loss from 1.979 and 1.993 to 2.109 and 2.121. That entry has the method.

**Fix.** Both schemes now use the reduction `"quantized2z"`. A row that holds an exact zero has three levels, and a negative scale says so. Every other row keeps its four. A sum takes the three levels where it has a zero and each of its terms had them.
`"quantized2"` stays as it was, since its scales may be negative already.

**Cost.** These held-out losses are of `benchmarks/curves`, with the settings of that entry and two seeds. A model of float32 weights almost never has an unmoved value. One of bfloat16 weights has one in about 85% of its rows.

| live weights | rate | four levels | with the zero rows |
| --- | --- | --- | --- |
| float32 | 0.012 | 1.954, 1.988 | 1.973, 1.972 |
| float32 | 0.001 | 2.090, 2.094 | 2.092, 2.108 |
| bfloat16 | 0.012 | 1.998, 1.993 | 2.021, 2.008 |
| bfloat16 | 0.001 | 2.183, 2.180 | 2.218, 2.224 |

So float32 weights pay nothing that two seeds can show, and bfloat16 ones pay 1 to 2%, where 7% had been feared. The passes' times at 2 bits were not measured.

**Not built.** A narrower rule, for zeros that are themselves unmoved, would spare bfloat16 weights that cost, but would let a mask over other values move. The levels −1, 0, 1 and 2 would use the fourth code. But a sum that is rounded to them at random can exceed all of its terms, and the leader's check for impossible sums rests on that bound.

**Tests.** `tests/torch/schemes/test_outer.py::test_masked_weights_stay_as_they_are_in_a_group`, and the last test of `tests/outer/test_passes.py`.
