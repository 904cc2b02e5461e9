# A lone replacement with 100 times the rate passed for having the run's schedule

Subject: Training. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** Its offers counted in full with no warning, and the loss rose about 25 times.

**Cause.** The digest of a05b1ee0 covers neither an optimizer with no scheduler nor a `LambdaLR`'s function.

**Fix.** Where the digest does not cover every rate, a worker claims it only for a rate that has risen from the run's.

**Cost.** Under such a schedule, a sound replacement whose first rate is over three times the last one known is not excused.

**Test.** `tests/outer/test_new_optimizers.py::test_a_digest_vouches_for_a_replacements_first_rate_only_if_it_covers_it`
