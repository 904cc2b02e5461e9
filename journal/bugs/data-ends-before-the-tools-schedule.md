# A trainer's data ended before its schedule, in silence

Subject: Connectors. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** A run of 140 steps had sources for 70, and ended at 51% of the peak rate. A worker that raised `max_steps` with `inner_revision` stretched
its schedule but not the run, which ended at half of the peak too.

**Cause.** The schedule was made for the worker's own settings, and nothing compared those with the sources or with the run.

**Fix.** Each worker takes [the run's length](../length-of-a-run.md) from the sampler's state, and makes the schedule for that. If that is not the steps that it
asked for, it says so before its first step.

**Test.** `tests/torch/connectors/test_lengths.py::test_sources_that_cannot_fill_the_steps_are_named_and_get_a_schedule_for_theirs` and
`tests/torch/connectors/test_lengths.py::test_a_joiner_takes_the_runs_length_and_measures_its_speed_from_its_own_start`.
