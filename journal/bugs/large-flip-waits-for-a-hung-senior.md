# A flip in a large state stops steps while a long-serving member hangs

Subject: States. Rank 3. Open.

**Found by** an independent test, by a model.

**How it shows.** Steps stop for up to 21 s, where the manual promises under 3 s. A flip inside `apply` does the same.

**Cause.** Such a worker has no [seal to vote with](flip-beside-hung-juror-stops-steps.md), so the step waits for the hung member's root.

**Left to try.** Drop the hung member sooner.

**Test.** `tests/known/test_states.py::test_a_flip_in_a_large_state_beside_a_hung_senior_stops_steps_for_under_three_seconds`
