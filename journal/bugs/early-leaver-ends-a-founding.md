# A worker that went just after it had come ended a run that was still gathering

Subject: Group. Rank 1. Fixed.

**Found by** a model, which sent signals to real workers at random moments of a handover. Commit 87b1b0e9 failed three times out of three.

**How it showed.** A run waits for its founding `size`, as every run does after a handover. A worker was admitted, and left or died within 4 s. The founder then raised `WorkerClosed`, with "its sidecar failed: KeyError". So did the member that led next. After a handover the copies stayed on the disks, but the vote was used up, so an operator had to step in.

**Cause.** `Reports.untried` added every recently admitted name to its answer, even one that the next record removes. Until a run has started, the leader looks each of those names up among the members that stay.

**Fix.** It answers only with the members that it is asked about.

**Test.** `tests/lab/simulator/test_founding.py::test_a_founding_member_may_go_just_after_it_has_come`
