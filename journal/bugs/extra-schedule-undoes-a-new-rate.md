# A schedule in `extra` undid a new rate

Subject: Training. Rank 2. Fixed.

**Found by.** An independent test, by a model.

**How it showed.** The log said that the rate was now 0.001. One step later the old one was back.

**Cause.** Only an object's scalars were recorded, so its list of first rates was loaded in silence.

**Fix.** Lists of floats are recorded too. Beside a new rate, a changed object that holds the optimizer or that rate asks for `prefer`, and `"program"` gives it the new values.

**Cost.** None.

**Test.** `tests/torch/test_new_schedules.py::test_an_object_that_holds_the_old_rate_is_asked_about`
