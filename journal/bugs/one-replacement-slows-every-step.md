# One replaced array slowed every later step of a tree with many arrays

Subject: Views. Rank 4. Fixed.

**Found by.** An independent test of the fixes, by a model.

**How it showed.** With 100,000 small arrays, and a large one that `apply` replaced in step 1 alone, later steps took 130 to
181 ms in place of about 60.

**Cause.** After any replacement the tree's walk was never kept again.

**Fix.** The trials begin again after the first replacement, and only a second ends them. To begin again every time lost: an
`apply` that replaces in every tenth step would double the memory each time.

**Since then** no walk of a state of over 32 MiB is kept, since any step [could then double the memory](late-replacement-doubles-memory.md). That entry has the cost.

**Test.**
`tests/state/test_turnover.py::test_a_small_state_is_walked_once_and_a_large_one_once_in_each_step`
