# A standby lost the last step when the workers left in good order

Subject: Group. Rank 1. Fixed.

**Found by** an independent record of clients under faults, by a model. With no fault, the workers
committed step 20 and left. Their standby stayed at 19, and `pull` saved 19. It took updates over
512 KiB.

**Cause.** There were two. The last leavers went at once, while a learner fetches a large update
only after it is decided. And if the update did arrive, the sidecar said that the run had ended
before it delivered that update, and the trainer then only queued it.

**Fix.** A leaver stays until every learner that watches it holds the record that removed it.
Waiting only when no voter is left, as first proposed, is not enough: the run can pass through
several leavers in a few milliseconds, before the last has met the standby. The end of the run is
said only once delivery is current.

**Cost.** A leave waits for the learners that follow that worker: a round trip for one that keeps
up, and up to 5 s for one that is heard and takes nothing.

**Test.**
`tests/lab/simulator/test_last_step.py::test_a_standby_gets_the_last_step_of_workers_that_leave`
