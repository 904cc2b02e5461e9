# A leaver gave up after 5 s while its last update was still moving

Subject: Group. Rank 1. Fixed.

**Found by** an independent test of agreement and membership, by a model. Two workers gathered 20 MB
each at 40 Mbit/s. The voter decided the last step alone and left, and the other stayed in `commit`
for good.

**Cause.** The leaver's sidecar stayed for a fixed 5 s, and its trainer killed it at 10.

**Fix.** The 5 s count from the last time that a worker which lacks an owed record said, in its
beats, that it is taking a payload. The sender's own counts were no use, since they stop once the
kernel's buffers have the bytes. Holding back `commit` until a second member has the step would have
slowed every step of a small group. If the sidecar stays past 5 s, `close` returns, so that the
program can save, and only the program's exit waits.

**Cost.** A program's exit, and its port, can be held for as long as the last update takes to cross.
Beats have one more field.

**Test.**
`tests/lab/simulator/test_last_step.py::test_a_leaver_stays_for_as_long_as_the_last_update_is_moving`,
and
`tests/worker/test_lifeline.py::test_a_sidecar_that_stays_to_hand_over_a_step_holds_up_only_the_exit`
