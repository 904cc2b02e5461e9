# A joiner's new rate was replaced, and nothing was logged

Subject: Training. Rank 3. Fixed.

**Found by** a trial of a rollout, by a model.

**How it showed.** An operator replaced the workers of a `Replica` run one by one with a script that had a new rate. Each took the group's, so the rollout changed nothing. A differing batch size was logged.

**Fix.** The state records the settings that its run began with. A joiner compares its optimizers' and schedulers' with those, and logs each difference once, with the remedy.

**Test.** `tests/torch/state/test_restore.py::test_a_joiner_logs_once_that_its_own_rate_is_replaced`
