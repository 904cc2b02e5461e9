# One member's slow uplink sets the pace of the whole group

Subject: Views. Rank 4. Open.

Found by an independent test of networks, by a model. A member that slows is left out of one sum, and is
waited for after that. Nothing said who it was.

The proposer now logs its name when it first leaves it out. That is no fix of the pace. Leaving it out of
every sum would [throw all of its work away](slow-link-is-cut-from-every-long-round.md), and letting its
values come a step later was not built.

Test: `tests/known/test_witness.py::test_one_slow_uplink_does_not_set_the_pace`.
