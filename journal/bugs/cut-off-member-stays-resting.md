# While routes failed, a sound member went on resting though a voter reached it

Subject: Group. Rank 3. Fixed.

**Found by** seed 46017198, one of 20,000 fresh ones at f68dd191. It has not been tried on real processes.

**How it showed.** A route between regions failed, and one of seven members missed a step. The lead soon passed to a voter that reached it. But it fetched no update for 9 s, and so was put to rest for 20 s. The others kept their pace, and nothing was lost.

**Cause.** Joiners that pull side by side ask each other for the pieces of an update before they ask a member. A worker kept that list for life, and used it again when it fetched a total that it had missed.
Two on the list were behind the failed route. Each was waited for 2 s and then shunned for 2 s, so they took turns until those times had doubled enough. Fellow joiners that had died silently, even months before, would have done the same.

**Fix.** A member with a rank forgets the list once its join has settled. In two such stories, at four moments each, every gradient counts again 4.5 s after the cut. Before, none of them did within 20 s.

**Test.** `tests/lab/simulator/test_failed_routes.py::test_a_member_does_not_ask_those_that_once_joined_beside_it_for_what_it_missed`
