# A lone replacement with 100 times the rate passed for having the run's schedule

Subject: Training. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** Its offers counted in full with no warning, and the loss rose about 25 times.

**Cause.** The digest of a05b1ee0 covers neither an optimizer with no scheduler nor a `LambdaLR`'s function.

**Fix.** Where the digest does not cover every rate, a worker claimed it only for a rate that had risen from the run's. [The run's recorded settings](../recorded-inner-settings.md) have since replaced the digest.

**Test.** `tests/outer/test_new_optimizers.py::test_a_replacements_first_rate_is_the_runs_only_if_it_has_the_runs_recipe`
