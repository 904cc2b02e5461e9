# `poll` waited without limit once its worker had been dropped

Subject: Group. Rank 3. Fixed.

**Found by** an independent test of agreement and membership, by a model. It took 20 s while the
others were paused for 20 s, and would never have returned without a majority.

**Cause.** It came back as `commit` does: it asked for a witness, and waited for its admission.

**Fix.** It asks to be admitted and returns. No witness is needed, since the worker has gone on
comparing its state with every audit and spot, as a standby does that is promoted. Leaving all of it
to the next `commit` lost, because a loop that polls until it has a rank would never end. A worker
that has to pull [still waits](poll-waits-for-a-pull.md).

**Test.**
`tests/worker/test_life.py::test_a_poll_of_a_dropped_worker_asks_to_come_back_and_does_not_wait`
