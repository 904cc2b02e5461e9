# A handover that lost its trainers never ended, and could not be cancelled

Subject: Operators. Rank 3. Fixed.

**Found by** an independent test, by a model.

**How it shows.** All trainers are reclaimed during the drain, and their replacements have the new settings. They wait for the next run, and the holders wait for a trainer. `handover` and `recover --cancel-handover` both refuse, and `status` shows nothing of it.

**Cause.** The last record needed a root that a trainer had given.

**Fix.** With no trainer, the root is the logged one, or the one that most of the holders give. So a fleet at zero can be handed over too. `recover --cancel-handover` now acts on a live run, through a record, and `status` shows the stage. See [the design](../ending-a-handover.md).

**Test.** `tests/lab/simulator/test_handover.py::test_holders_end_a_handover_whose_trainers_have_gone` and `tests/cli/test_carried_runs.py::test_a_handover_that_is_cancelled_in_its_drain_can_be_given_again`
