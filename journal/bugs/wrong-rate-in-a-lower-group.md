# A wrong rate passed in a parameter group that did not have the highest

Subject: Training. Rank 2. Fixed.

**Found by** an independent test of the fixes to training, by a model.

**How it showed.** The weights' rate was 0.1 for 0.001, beside a group at a fixed 0.02. They ended 18 to 27% off, and nothing was logged.

**Cause.** An optimizer was known by its highest rate alone.

**Fix.** The four largest groups are compared one by one. More would lengthen every note, and a model may have a group for each layer.

**Cost.** A worker whose parameters are grouped in another way is not compared.

**Test.** `tests/torch/test_rates.py::test_a_wrong_rate_moves_the_group_no_further_than_a_sound_one`.
