# A weight that a mask holds still gets its neighbors' rounding noise

Subject: Training. Rank 4. Open.

**Found by** a reading of the project's own record, by a model.

**How it shows.** Under streaming or `Quantized`, a weight with no gradient moves by [about a tenth](untrained-weights-drift.md) of what the trained ones of its block of 64 do. The noise has no direction.

**Cause.** No level of a quantized block is zero.

**Tried.** A quantizer with a level for zero, and so one level fewer, was built outside the product. It kept masked values at exactly 0. These are the held-out losses of `benchmarks/curves` for two seeds,
with eight replicas in four regions, 1,000 steps of 64 sequences, rounds of 25, and sums rounded at random.

| bits | today | with a level for zero |
| --- | --- | --- |
| 4 | 1.955, 1.958 | 1.947, 1.959 |
| 2 | 1.979, 1.993 | 2.109, 2.121 |

At 2 bits it loses. At 4 bits it would work, but [the rows' format](../../docs/reference.md) is public, and a program that encodes its own would get wrong sums in silence. So it needs a reduction of its own, in the native passes too. That is not built.

**Test.** `tests/known/test_training.py`
