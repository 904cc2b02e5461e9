# Stable members got their votes only with the next step

Subject: Group. Rank 1. Fixed.

**Found by** an independent test of agreement and membership, by a model. With steps of minutes,
preemptible workers kept their votes beside five stable standbys, and a preemption stopped the run
for good.

**Cause.** Seats changed only in a record that something else called for, and the end of a member's
trial called for none.

**Fix.** While nobody is suspected, the proposer looks at the seats four times a second, and makes a
record if they should change.

**Cost.** A change of voters is usually a record of its own, which takes one vote.

**Test.** `tests/lab/simulator/test_seats.py::test_stable_members_get_their_votes_without_a_step`
