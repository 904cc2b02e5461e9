# The only open member could not come back if it was too far behind to replay

Subject: Group. Rank 3. Fixed.

**Found by** a model, as the remainder of [its return after an eviction](dropped-open-member-cannot-return.md). The hidden members trained
on, and nobody from outside their lab could join.

**Cause.** A pull always dialled its donors.

**Fix.** The proposer calls the evicted, and is asked to [call back](../call-backs.md) for the pull.

**Test.** `tests/lab/simulator/test_far_behind.py::test_the_only_open_member_comes_back_although_it_is_too_far_behind_to_replay`
