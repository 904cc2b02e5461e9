# Under the DiLoCos, a DDP wrapper that is made after `found` or `join` is not refused

Subject: Training. Rank 4. Open.

**Found by.** A model that read what the journal admits.

**How it shows.** A program hands over the bare model against the manual, enters the run, and only then wraps the model. The wrapper's other ranks never get the group's updates. `Replica` refuses it at the next commit.

**Cause.** [The search for a wrapper](hidden-ddp-ranks-drift.md) goes through all objects, so it is not repeated at each step.

**Tried.** Nothing.

**Test.** `tests/known/test_adapter.py::test_a_wrapper_that_is_made_inside_the_run_is_refused`
