# A copy of a copy counted as a second vote

Subject: States. Rank 2. Fixed.

**Found by.** A model, while tracing the simulator's seed 1400005225.

**How it showed.** One worker copies the only proven member, and a second copies the first. Against a standby that was last compared before both, the rule counted two independent votes, and had it overwritten. Both may only repeat the member's flipped bit. No run was seen to lose a copy so.

**Cause.** A claim was traced back to its donor, and no further.

**Fix.** It is traced to the first donor. The standby now stops with a rescue file, as it does against that member itself. The simulator's judge counted in the same way, and was corrected too.

**Tests.** `tests/roots/test_rule.py::test_a_copy_of_a_copy_is_no_second_vote_against_a_worker_that_parted_before_both`
