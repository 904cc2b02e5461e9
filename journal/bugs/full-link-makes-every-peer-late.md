# On a full shared link, each joiner fetched every update for itself

Subject: Views. Rank 3. Fixed.

**Found by** an independent test, by a model. Four learners shared a link that carried half of what the updates needed for 8 s.
They then took each other for late, and about two copies of each update crossed until they had caught up.

**Cause.** A peer counted as late after a fixed time, which also ran for updates that were queued behind older ones. Each copy that was then
fetched again made the other peers later.

**Fix.** A learner pings the peers that owe it pieces of its oldest update. It gives up on one that is silent. It waits 8 s for one that answers,
but only 1 s once three quarters of that update have come. A first version began that wait again with each update, so one slow peer set everybody's pace.

**Test.** `tests/group/test_sharing.py::test_learners_are_not_refused_for_the_time_that_they_wait_for_each_other`
