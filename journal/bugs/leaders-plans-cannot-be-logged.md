# The leader's plans could not be logged as the manual said

Subject: Views. Rank 4. Fixed.

**Found by** an independent test, by a model.

**How it showed.** With the logger `swarmfill.group.leader` at `DEBUG`, no plan was logged. With all of `swarmfill` at `DEBUG`, the plans did not say why they were made, so two long stalls on 160 machines could not be traced.

**Cause.** The leader runs in the sidecar, which was given only the level of `swarmfill`.

**Fix.** The sidecar gets the level of every logger below `swarmfill`, as they are when the worker founds or joins. Each plan's line ends with its reason.

**Tests.** `tests/worker/test_log_levels.py`, and `tests/lab/simulator/test_steps_end.py::test_the_log_gives_the_reason_for_each_plan`.
