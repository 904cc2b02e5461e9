# `handover` refused if a member's machine had died since its question

Subject: Operators. Rank 4. Fixed.

**Found by** an independent test, by a model.

**How it shows.** It fails with "did not answer within 10 s", and changes nothing, although the group has dropped that member and trains on. 22d16f27 went on.

**Cause.** [The earlier fix](death-at-the-prompt-stops-a-handover.md) passes over only an address that refuses connections. A dead machine is silent.

**Fix.** A member whose check fails is asked for its status. If that fails too, it is named and passed over, like one that the survey did not reach. One whose volume hangs still answers, and so still stops the handover.

**Cost.** Up to 20 s at the command, while the run trains on.

**Test.** `tests/cli/test_handover.py::test_a_machine_that_dies_at_the_prompt_does_not_stop_the_handover`
