# The step of torchtitan's containers never ran

Subject: Connectors. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** A subclass of `OptimizersContainer` that bounded some weights in its `step` was called in none of 40 steps.

**Cause.** The connector gave `commit` the optimizers within the container, and copied only its hooks to them.

**Fix.** `commit` calls the container's own `step`, so the hooks need no copying. Its other methods and the trainer's `batch_generator` run too. A scheduler
container's own `step` is refused, because a joiner must wind its schedulers to any step, and compare them with the run's. So is a method that takes other
microbatches than were dealt.

**Test.** `tests/torch/connectors/test_overrides.py::test_torchtitan_runs_the_programs_container_and_its_batch_generator` and
`tests/torch/connectors/test_overrides.py::test_what_torchtitans_connector_cannot_follow_is_refused_by_name`.
