# A new rate on a spent schedule went negative

Subject: Training. Rank 1. Fixed.

**Found by.** An independent test, by a model.

**How it showed.** A linear decay with no floor had run out, and was restored with another peak. The rate reached -0.017, and the loss rose from 0.07 to 13.

**Cause.** The replay called `scheduler.step()`, without the guard that training has.

**Fix.** It steps through the same function as training does.

**Cost.** None.

**Test.** `tests/torch/test_new_schedules.py::test_a_new_rate_or_length_applies_as_if_from_the_start`
