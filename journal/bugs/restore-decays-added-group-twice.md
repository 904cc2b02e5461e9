# A restore with a new rate decayed an added group twice

Subject: Training. Rank 2. Fixed.

Found by an independent test of the adapter, by a model. The schedule was played from step 0 over all groups, but only the first groups'
rates had been put back. A new `weight_decay` did not reach such a group either.

Groups that `after_step` added are now left out of the replay. The checkpoint does not say when they were added or with which values of their own, so
[the program says](restore-guesses-for-added-groups.md) whether a change reaches them.

Test: `tests/torch/state/test_restore.py::test_a_group_that_was_added_keeps_its_rate_and_takes_a_new_default`.
