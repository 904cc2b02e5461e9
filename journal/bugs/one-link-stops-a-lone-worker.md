# One failed link to the proposer stopped a lone worker

Subject: Group. Rank 1. Fixed.

**Found by** an independent test of agreement and membership, by a model. One worker trained beside
three stable standbys. No step was taken for as long as its link to the proposer was down.

**Cause.** The proposer handed over to a voter that reaches everybody only with a step, and there
could be no step without that worker.

**Fix.** The hand-over needs no step. With the link down for 30 s, the longest gap was 3.4 s in one
run on a busy machine.

**Test.**
`tests/lab/simulator/test_seats.py::test_a_lone_worker_steps_although_its_link_to_the_proposer_has_failed`
