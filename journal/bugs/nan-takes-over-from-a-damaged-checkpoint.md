# NaN replaced a damaged checkpoint

Subject: Operators. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** One bad byte in the current file let a state with NaN take its name.

**Cause.** A file that was not whole raised no objection.

**Fix.** The last whole file of the family stands in for it.

**Test.** `tests/checkpoint/test_descent.py::test_nan_does_not_take_over_from_a_damaged_checkpoint`
