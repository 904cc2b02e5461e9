# A learner never asks a member that has stalled, although that member waits for it

Subject: Group. Rank 2. Fixed.

**Found by** a run of fresh seeds, by a model: seed 1100062862. The cause is in 3bb0b7c too.

**How it showed.** The only member had a flipped bit, and waited for the root of an evicted worker that was two steps behind. That worker never caught up and never learned that the updates were gone. The run stood still for good, and `recover` called it alive.

**Cause.** A learner preferred any source that did not say that it had stalled. A former member with no view says nothing of the kind, so the learner picked it again and again, and never asked the one member that was ahead.

**Fix.** A source that is known to be ahead is asked whether or not it has stalled. The learner then catches up and answers. Or it learns that it cannot, the damaged member stops, and the run can be recovered from the learner.

**Test.** `tests/lab/simulator/test_left_behind.py::test_a_learner_asks_a_member_that_is_ahead_although_that_one_has_stalled`
