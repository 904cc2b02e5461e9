# `StochasticWeightAveraging` ended in a bare `AttributeError`

Subject: Connectors. Rank 3. Fixed.

**Found by.** An independent test of the connectors, by a model.

**How it showed.** Every worker died when the averaging began.

**Cause.** The callback replaces the scheduler, and the teardown hid the real error.

**Fix.** It is refused before the run, and the teardown unwraps only its own stand-ins.

**Cost.** None.

**Test.** `tests/torch/integrations/test_lightning_alone.py::test_what_lightning_does_and_the_group_cannot_follow`
