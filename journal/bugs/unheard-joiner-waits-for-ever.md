# A joiner whose dispute could not reach the proposer waited for ever

Subject: States. Rank 3. Fixed.

**Found by** a run of fresh seeds, by a model: seed 910013958 at 01f64e6.

**How it showed.** The first joiner from outside a lab's NAT could dial one member, which was not the proposer. Its `apply` differed, so a second juror's root was not its own, and it waited for an audit.
`join` neither returned nor raised while the group trained on.

**Cause.** A dispute travels in heartbeats, and the proposer got none. The wait ended only after 60 s of silence, and every step was news.

**Fix.** Such a join is refused once 60 s and ten steps have passed with no verdict on it. A group that takes steps has other copies, so this one is not the last.
Passing the dispute on through a member would be a new message, and was not built.

**Cost.** A joiner that disputes, and stays too far behind to answer an audit for that long, is refused too.

**Test.** `tests/lab/simulator/test_nat.py::test_a_joiner_whose_dispute_never_reaches_the_proposer_is_refused`
