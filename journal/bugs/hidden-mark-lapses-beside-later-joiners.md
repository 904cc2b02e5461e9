# A hidden member gets its roles back although later joiners cannot dial it

Subject: Group. Rank 4. Fixed.

**Found by** a run of fresh seeds, by a model: seeds 930017357 and 1200020172.

**How it shows.** A stable member shares a NAT with the only voter, whose port is open. The one member that had failed to dial it dies, and two join from other NATs. 30 s after the death it is no longer
hidden, and becomes the only voter and the proposer. It is found hidden again 4 s later. Meanwhile one of the two misses four steps, and says that the group has stopped.

**Cause.** A member that has no vote tries only the voters, and those who join after it. So the two never tried the hidden member, the voter could dial it, and nobody renewed the mark.

**Fix.** Eight hidden members of each region try all the others, and one failed try renews a mark that exists. If every member did so, 160 hidden ones would make 25,000 tries every 10 s.
A region that spans several NATs [needed one more rule](hidden-mark-lapses-among-several-nats.md).

**Test.** `tests/lab/simulator/test_lapses.py::test_a_member_stays_undialable_while_later_joiners_cannot_dial_it`
