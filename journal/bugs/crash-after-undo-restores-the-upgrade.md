# A crash before the first save after an undo brought the upgrade back

Subject: Operators. Rank 1. Fixed.

**Found by** an independent test, by a model.

**How it showed.** The closed job restored the undone run's checkpoint in silence.

**Cause.** Only the new run's checkpoints recorded what it had given up.

**Fix.** Each worker stores that in its `handover_folder` as it enters the run.

**Test.** `tests/start/test_choosing.py::test_an_undo_holds_even_if_its_run_is_lost_before_it_has_saved`
