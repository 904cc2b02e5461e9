# Hidden heirs with full downlinks do not get the votes within a short notice

Subject: Group. Rank 3. Open.

**Found by** a model, in the simulator, while it fixed [the same for open heirs](leavers-killed-before-slow-heirs-hear.md).

**How it shows.** The only voter leaves while an update crosses to heirs behind NAT, and is killed before that ends. No confirmed step is
lost, but the run needs `recover`.

**Cause.** The record that hands the vote over overtakes the update on a new connection, and they accept none. They would have to dial
the leader and ask for it, which was not built.

**Test.** `tests/known/test_group.py::test_leavers_hand_over_within_their_notice_to_hidden_heirs_whose_downlinks_are_full`
