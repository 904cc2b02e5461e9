# `apply` ran on parts that had never been loaded

Subject: States. Rank 2. Fixed.

**Found by.** An independent check of clients' records under faults, by a model.

**How it showed.** A worker with old arrays joined with `reuse_state` while the group paused. The group went on, and
`apply` got every part in its scope at the wrong step.

**Cause.** Beside a resting group the joiner presumes that its own parts are right, and lets the check tell. If the
witnesses moved on first, the presumed parts counted as held.

**Fix.** Before the first update, presumed parts are fetched like any others, sparing the blocks that match.

**Cost.** Such a join hashes its arrays once more.

**Test.** `tests/transfer/test_loads.py::test_reused_parts_reach_apply_only_once_they_are_of_its_step`
