# One clock in a callback's state kept all of it from joiners

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test of the fixes, by a model.

**How it showed.** With steps and seconds in one state, a joiner's checkpoint said 94 steps of 120, in silence.

**Cause.** An object was left alone if any of its state changed during a commit.

**Fix.** Only the entries that changed are, [at any depth](nested-clock-hides-a-state.md).

**Cost.** None.

**Test.** `tests/torch/integrations/test_hooked.py::test_what_a_commit_changes_stays_each_workers_and_the_rest_is_shared`
