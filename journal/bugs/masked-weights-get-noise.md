# A weight that a mask holds still gets its neighbors' rounding noise

Subject: Training. Rank 4. Open.

**Found by** a reading of the project's own record, by a model.

**How it shows.** Under streaming or `Quantized`, a weight with no gradient moves by [about a tenth](untrained-weights-drift.md) of what the trained ones of its block of 64 do. The noise has no direction.

**Cause.** No level of a quantized block is zero.

**Not tried.** A level for zero would leave three levels at 2 bits, and changes the format of every offer and sum.

**Test.** `tests/known/test_training.py`
