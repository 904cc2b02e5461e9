# While routes fail, a sound member can go on resting though a voter reaches it

Subject: Group. Rank 3. Open.

**Found by** seed 46017198, one of 20,000 fresh ones at f68dd191. It has not been tried on real processes, or at 87b1b0e9.

**How it shows.** Routes between regions fail, and one of seven members reaches too few voters for 8 s. It is put to rest meanwhile. It then follows the group again, but steps still go without its gradient 13 s later, when the story ends. The others keep their pace, and nothing is lost.

**Cause.** It has not been traced. Only the story's trace and the member's warnings were read.

**Tried.** Nothing yet.

**Test.** `tests/known/test_sums.py::test_a_member_that_a_voter_reaches_counts_again_while_routes_fail`
