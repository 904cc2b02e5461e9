# A leaver that was once evicted did not wait for the last step to arrive

Subject: Group. Rank 1. Fixed.

**Found by** an independent test of the fixes to the group, by a model. [The last update never
arrived](last-update-never-arrives.md) again, if the voter had been paused and readmitted at any
earlier time.

**Cause.** It still held the index of its old removal, so nobody seemed to lack anything that it
owed.

**Fix.** An admission clears that index.

**Test.**
`tests/lab/simulator/test_last_step.py::test_a_leaver_that_was_once_evicted_stays_for_the_last_update_too`
