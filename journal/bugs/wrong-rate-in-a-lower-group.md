# A wrong rate passed in a parameter group that did not have the highest

Subject: Training. Rank 2. Fixed.

**Found by** an independent test of the fixes to training, by a model.

**How it showed.** The weights' rate was 0.1 for 0.001, beside a group at a fixed 0.02. They ended 18 to 27% off, and nothing was logged.

**Cause.** An optimizer was known by its highest rate alone.

**Fix.** [Offers are compared](../wrong-rates.md), and not rates. One that stays under eight times the median still counts, as the manual's limits say.

**Test.** `tests/torch/schemes/test_rates.py::test_a_wrong_rate_in_one_group_of_parameters_is_held_back`.
