# `close` returned while the sidecar still held the port

Subject: Group. Rank 3. Fixed.

**Found by** an independent test of the fixes to the group, by a model. A standby needed over 5 s
for the last update. The program's next `found` on that port raised `AddressUnavailable`.

**Cause.** [The fix for a slow last update](last-update-never-arrives.md) let `close` return early.

**Fix.** A new worker waits for an earlier sidecar of its program that has its port. Closing the
listener instead lost: the receiver could not dial again, and a new worker at that address would
take the link that carries the step.

**Cost.** Another program that is started on that port meanwhile still finds it taken.

**Test.**
`tests/worker/test_lifeline.py::test_a_sidecar_that_stays_to_hand_over_a_step_holds_up_only_the_exit`
