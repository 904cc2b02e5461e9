# Votes went to newcomers that nobody could dial

Subject: Group. Rank 1. Fixed.

**Found by** the project's own simulator, and listed as a limit. Two newcomers behind firewalls took
two of three seats from an open member, because they were of other regions. The proposer died before
they were found hidden, and the run stopped for good.

**Cause.** Only stable members had a trial before they could vote.

**Fix.** For 4 s after its admission a member gets a seat only after all older candidates. Keeping
it from voting at all lost: a group of three would have had one voter for that long, which survives
less than any three.

**Cost.** The seats may be spread over the regions up to 4 s later.

**Test.**
`tests/lab/simulator/test_seats.py::test_the_proposer_may_die_before_two_newcomers_are_found_undialable`
