# The weights can move a little too far beside a worker that is held back

Subject: Training. Rank 2. Open.

**Found by** one of five whole runs of the suite, at 8e575bc. One worker of three had 1,000 times the rate in one group of
parameters, under streaming with four parts. It was held back and named at sync 0. Yet after 33 steps some of the
group's weights had moved by 0.074, where the test allows 0.066.

**Cause.** It has not been traced, so it is not known whether the guard or the test's bound is at fault. One whole step at the wrong
rate would move a weight by 1. The bound is unchanged.

**Test.** `tests/torch/schemes/test_rates.py::test_a_wrong_rate_in_one_group_of_parameters_is_held_back[4 parts]`, which usually passes, is
marked as an expected failure that is not strict.
