# A leave just after a silent death gave the votes to the dead

Subject: Group. Rank 1. Fixed.

**Found by** an independent test of agreement and membership, by a model. Deaths that are always
survived stopped the run for good if any member left within the next 0.7 s.

**Cause.** The record that removed the leaver chose fewer or other voters, and avoided only
suspects. A member that has just died is not yet one.

**Fix.** The proposer holds a roll call before it drafts a record that changes the voters: see [who
votes](../who-votes.md).

**Cost.** A voter's leave or eviction takes one more round trip. Steps do not wait for it. Beats
have two more fields.

**Test.**
`tests/lab/simulator/test_seats.py::test_a_leave_just_after_the_deaths_that_are_survived_stops_nothing`,
and the three tests after it
