# A DDP wrapper that was not handed over left its other ranks without the group's updates

Subject: Training. Rank 2. Fixed.

Found by an independent test of the adapter, by a model. The adapter looked only inside the model that it was given.

In a process that has a process group, it now looks for a wrapper of several ranks around the model's parameters, and refuses. Refusing
every bare model there would forbid a launcher that starts a worker for each process. It looks again in `found`, `join` and `standby`.
Cost: two passes over the process's objects. A still later wrapper has [an entry of its own](late-ddp-wrapper-is-not-seen.md).

Test: `tests/torch/ranks/test_changes.py::test_a_divided_optimizer_and_a_wrapper_that_was_not_handed_over_are_refused`.
