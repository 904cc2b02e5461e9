# A juror whose link was reset voted twice for a checkpoint

Subject: States. Rank 1. Fixed.

Found by an independent test of checkpoints, by a model. A bit had flipped in the senior of three jurors. The
operator's control link to it was reset after its vote, and was dialled again. `pull` saved the flipped state
with the witnesses `["a", "a"]`.

`Vote` kept its ballots by visit, and each new dial is a new visit. The roster's "one member, one vote" looked
only at visits that had not failed.

Ballots are now kept by name, and a worker's first stays. Dropping the ballots of failed visits would have
mended this case too, but would lose a sound vote whenever a link breaks. Files that exist are judged by their
distinct witnesses. It costs nothing.

Test: `tests/transfer/test_roster.py::test_a_proven_member_that_is_contacted_again_has_one_vote`.
