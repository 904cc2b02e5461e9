# A paused lone worker took steps beside the run that its standby had begun

Subject: Group. Rank 2. Fixed.

**Found by** an independent test of the fixes to the group, by a model. On waking it confirmed a
step that was then thrown away, or got too far ahead to be moved.

**Cause.** [The wait after a pause](paused-sole-voter-trains-on-unwarned.md) applied only beside
other members, and `recover` can also start from a standby.

**Fix.** A lone member waits for its learners in the same way.

**Cost.** A lone worker with a standby waits for a beat after a pause, or for up to a second.

**Test.**
`tests/lab/simulator/test_strangers.py::test_a_paused_lone_worker_takes_no_step_beside_the_run_that_its_standby_began`
