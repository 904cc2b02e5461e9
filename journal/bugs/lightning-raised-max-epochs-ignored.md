# A `max_epochs` that a hook had raised was ignored

Subject: Connectors. Rank 1. Fixed.

**Found by.** An independent test of the clients and connectors, by a model.

**How it showed.** A hook raised it from 3 to 5, and `fit` returned normally after 18 of 30 steps.

**Cause.** The run's limits are the group's settings, and any change of them was taken for a request to stop.

**Fix.** A loop that begins a further epoch after the run's end raises `ConfigError`, if only a raised limit lets it. To refuse the change itself would end runs in which
the other limit comes first.

**Cost.** Such a program must name its limit from the start, or call `fit` again.

**Test.** `tests/torch/integrations/test_lightning_alone.py::test_a_limit_that_is_raised_during_the_run_is_refused_if_it_matters`
