# Workers joined the end of the first stage's run in place of the second

Subject: Connectors. Rank 1. Fixed.

**Found by.** An independent test of the connectors, by a model.

**How it showed.** They returned with no step, while the founder waited for them.

**Cause.** The writer of the last checkpoint was still a member of the first run.

**Fix.** A process remembers the runs that it has ended, and asks its neighbors until they have left those. Leaving
before the last checkpoint lost, since callbacks may still use the worker. A stage's number among the settings lost,
since a restarted program may skip a stage.

**Cost.** A join in a later stage first asks each neighbor for its status.

**Test.** `tests/torch/integrations/test_together.py::test_a_second_stage_does_not_join_the_end_of_the_first`
