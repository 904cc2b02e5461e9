# `status --json` gave a loss that was not finite as null

Subject: Views. Rank 4. Fixed.

**Found by** an independent test, by a model. A script could not tell it from a loss that was unknown.

**Cause.** JSON has no such number, and the encoder writes null.

**Fix.** Such a figure is the text `"inf"` or `"nan"`.

**Test.** `tests/outer/test_views.py::test_the_json_tells_a_loss_that_is_not_finite_from_an_unknown_one`
