# A new function in a `MultiplicativeLR` went on from the old one's rate

Subject: Training. Rank 2. Fixed.

**Found by.** An independent test, by a model.

**How it showed.** The rate was 0.005 of its peak where 0.6 was due. A `LambdaLR`'s new function was one step late.

**Cause.** No state dict holds a function.

**Fix.** A restore plays a `MultiplicativeLR` on trial, and compares the result with the saved rate. If they differ and the recorded first factor does too, the function is new. Otherwise it asks for `prefer`. A `LambdaLR` whose function refers only to plain values is evaluated at the saved step. See [the design](../new-schedules.md).

**Cost.** Each restore of a `MultiplicativeLR` plays it once. Any other function of a `LambdaLR` is still one step late.

**Test.** `tests/torch/test_new_schedules.py::test_a_new_rate_or_length_applies_as_if_from_the_start`
