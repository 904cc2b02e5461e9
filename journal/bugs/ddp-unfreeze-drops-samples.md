# Under DDP, a layer that was unfrozen later trained on rank 0's samples alone

Subject: Training. Rank 2. Fixed.

Found by an independent test of the adapter, by a model. DDP never reduces a parameter that was frozen when it wrapped the model, and the
adapter took only rank 0's gradient.

`commit` now averages those gradients over the ranks itself. A refusal would have come in the middle of the run, on every worker at once.
Cost: a collective for each such parameter, which does not overlap the backward pass.

Test: `tests/torch/ranks/test_changes.py::test_ranks_follow_what_after_step_changes`.
