# A trainer that is restarted at once fails on its own port

Subject: Operators. Rank 3. Fixed.

**Found by** an independent test, by a model. After a SIGKILL, the next start raised `AddressUnavailable`.

**Cause.** The old sidecar keeps the port while it leaves the group, and nobody waited for it.

**Fix.** A sidecar that is leaving holds an abstract socket that is named after its port, and a new worker waits while that exists.
Waiting on every busy port was not chosen, since it would delay the error for a wrong setting by as long. That error now takes 1 s.

**Test.** `tests/worker/test_lifeline.py::test_a_trainer_that_is_restarted_at_once_waits_for_its_port`
