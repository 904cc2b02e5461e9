# A join that hears only one proven member can return its flipped bit

Subject: States. Rank 2. Open.

**Found by** an independent test, by a model.

**How it shows.** If no second proven member answers within 3 s, `join` returns that member's bytes as verified. The copy's gradients count only on an audited step.

**Cause.** It is what [comparing such a copy later](one-word-copy-is-not-compared.md) leaves.

**Left to try.** Nothing has been built. To wait for the second would let one paused member keep every newcomer out.

**Test.** `tests/known/test_states.py::test_a_join_through_one_flipped_member_does_not_take_its_state_for_verified`
