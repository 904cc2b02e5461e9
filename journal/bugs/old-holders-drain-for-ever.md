# `handover` began an endless drain among holders of 81ce9419

Subject: Operators. Rank 3. Fixed.

**Found by** an independent test, by a model, soon after the command learnt to hand over a run with no trainer.

**Cause.** Holders of 81ce9419 take the request, but only a trainer's step ends their run.

**Fix.** The command refuses before it changes anything, and asks for a trainer.

**Test.** `tests/cli/test_carried_runs.py::test_holders_of_0_6_0_are_not_asked_to_end_a_run_that_has_no_trainer`. It gives today's holders the older status, and starts no older release.
