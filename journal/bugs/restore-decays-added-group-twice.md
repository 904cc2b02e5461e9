# A restore with a new rate decayed an added group twice

Subject: Training. Rank 2. Fixed.

Found by an independent test of the adapter, by a model. The schedule was played from step 0 over all groups, but only the first groups'
rates had been put back. A new `weight_decay` did not reach such a group either.

Groups that `after_step` added are now left out of the replay, and take a new default if they held the old one. The checkpoint does not say
when they were added or at what rate, so their rate goes on as saved, under a new schedule too.

Test: `tests/torch/state/test_restore.py::test_a_group_that_was_added_keeps_its_rate_and_takes_a_new_default`.
