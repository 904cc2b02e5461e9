# Under the DiLoCos, a DDP wrapper that was made after `found` or `join` was not refused

Subject: Training. Rank 4. Fixed.

**Found by.** A model that read what the journal admits.

**How it showed.** A program handed over the bare model against the manual, entered the run, and only then wrapped the model. The wrapper's other ranks never got the group's updates.

**Cause.** [The search for a wrapper](hidden-ddp-ranks-drift.md) goes through all objects, so it was not repeated at each step.

**Fix.** A hook on PyTorch's registration of modules counts the wrappers that are made, and `commit` searches again when the count has changed.

**Cost.** One call for each module that the process builds, and one search after each new wrapper.

**Test.** `tests/torch/ranks/test_changes.py::test_so_is_one_that_is_made_inside_the_run`
