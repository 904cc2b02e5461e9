# A new rotary base was dropped on `meta`, although it was preferred

Subject: Training. Rank 1. Fixed.

**Found by** an independent test, by a model.

**How it showed.** After `handover --prefer '*inv_freq' program`, the next run trained with the old base of 10,000. Under `Swarm.building()`, `save_model` wrote a config with 500,000 beside those weights, and the logits differed by over 4.

**Cause.** After a handover, a worker that was started to join may found. Its model was on `meta`, and a restore passed over every buffer that had no values, whatever was preferred.

**Fix.** `building()` leaves out only the weights, so the program's tables are there to compare: [values-on-meta.md](../values-on-meta.md). A closed job that restores builds for real. If a preferred buffer has no values all the same, the restore refuses it by name.

**What is left.** A table that the program itself has put on `meta` was never computed. Unless it is preferred, it takes the checkpoint's values, and [nobody can see](table-on-meta-hides-a-new-setting.md) that its base was new.

**Test.** `tests/torch/state/test_meta.py::test_a_table_that_has_no_values_cannot_be_preferred`, `tests/torch/state/test_building.py`, and `tests/torch/connectors/test_tables.py`
