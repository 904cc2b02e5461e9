# A voter that came back from a short pause threw its vote away

Subject: Group. Rank 1. Fixed.

**Found by** an independent test of agreement and membership, by a model. Of three workers with
updates of 64 MB, one was paused for under 2 s and another died. The two that lived never stepped
again. With small updates it took a pause of 60 s.

**Cause.** A member whose missing records were no longer kept began again as a new incarnation,
which has no vote.

**Fix.** The refusal now carries the sender's view if the asker votes in it. The voter jumps to that
view, votes at once, and repairs its state as a member. Keeping every record that a voter needs
lost, since memory would have no bound. [Who votes](../who-votes.md) says why the jump is safe.

**Cost.** Such a voter pulls the state as a member, so its pull is not held back for the updates as
a learner's is.

**Test.** `tests/lab/simulator/test_seats.py::test_a_voter_whose_records_are_no_longer_kept_still_votes`
