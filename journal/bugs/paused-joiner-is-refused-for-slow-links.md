# A joiner that fell out of the log was refused for slow links that were never tried

Subject: Group. Rank 4. Fixed.

**Found by** an independent record of clients under faults, by a model. A joiner was paused for 8 s while one of three members left. It woke, and `join` said that its links "carried 0.0". 028297a does the same.

**Cause.** The two live members no longer had its updates. It waited 3 s for the third, and took that time, in which nobody sent anything, for a measurement of its links.

**Fix.** Only the time before the first refusal counts. The joiner now pulls again.

**Cost.** None.

**Test.** `tests/group/test_slow_learner.py::test_the_time_after_a_refusal_is_not_taken_for_a_slow_link`
