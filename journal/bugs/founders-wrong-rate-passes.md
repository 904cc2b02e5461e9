# A founder's far too high rate counts in the first sync, and always in a pair

Subject: Training. Rank 2. Open.

**Found by** an independent test of the fixes to training, by a model.

**How it shows.** The founder of three has a rate 100 times too high. The weights go about 40% off before it is refused. In a pair it is never refused,
and the log names the other worker as far below the run's rate.

**Cause.** The run's rate is the founder's until a majority has told another, and the rates travel with the offers.

**Not tried.** Founders could exchange their rates in a step of their own before they train. A pair has no majority, so it would have to refuse any two
rates that are so far apart.

**Test.** `tests/torch/test_rates.py::test_a_founder_with_a_wrong_rate_is_refused_before_it_moves_the_group`, which is expected to fail.
