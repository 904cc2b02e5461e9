# A fast clock made an unattended restart go back to an older run

Subject: Operators. Rank 2. Fixed.

**Found by.** Reading the code, by a model.

**Cause.** Of several runs' checkpoints, `should_restore` took the run with the latest time, which each writer takes from its own clock.

**Fix.** It restores only if that run also has the furthest step. Otherwise every machine waits and names both steps, and a person moves one checkpoint away. So no clock can make it give up a later step.

**The rest of it.** After a deliberate rollback, a later checkpoint that stayed was still restored if its writer's clock was ahead. The restore now [records what it gives up](../descent.md), and that never wins. A pull that spans a `recover` is ranked by the same record. `tests/start/test_choosing.py::test_a_fast_clock_does_not_bring_back_what_the_operator_has_left` shows it.

**Tests.** In `tests/start/test_restart.py`: `test_the_decision` and `test_a_fast_clock_does_not_put_a_checkpoint_ahead_of_a_later_handover`.
