# Two jurors with ended certificates blocked every join and checkpoint

Subject: States. Rank 3. Fixed.

Found by an independent test of certificates, by a model. They trained on over the links that they had, and a
valid joiner waited in vain for a second of three jurors.

A juror counted as out of reach only if no connection got through to it. One whose certificate is refused now
counts so too. After the usual 4 s the valid juror vouches alone, and the copy or the file is marked as
resting on one word.

Test: `tests/transfer/test_roster.py::test_proven_members_whose_certificates_have_ended_are_not_waited_for`.
