# An error in `after_step` ends every worker, and none can save

Subject: Training. Rank 2. Open.

Found by an independent test of the adapter, by a model. `apply` changes the state in place, so after an error it is half a step on, and the
worker is closed.

The known ordinary causes are fixed: schedules that run out, numpy's numbers and added groups. Keeping the last whole state would take a
copy of it at each step, and was not built.

Test: `tests/known/test_training.py::test_a_state_can_be_saved_after_after_step_has_raised`, which is expected to fail.
