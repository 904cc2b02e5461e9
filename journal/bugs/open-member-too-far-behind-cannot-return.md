# The only open member cannot come back if it is too far behind to replay

Subject: Group. Rank 3. Open.

**Found by** a model, as the remainder of [its return after an eviction](dropped-open-member-cannot-return.md). The hidden members train
on, and nobody from outside their lab can join.

**Cause.** A pull always dials its donors. They would have to call back, as for
[a damaged worker](damaged-worker-cannot-dial-a-copy.md), which was not built.

**Test.** `tests/known/test_group.py::test_the_only_open_member_comes_back_although_it_is_too_far_behind_to_replay`
