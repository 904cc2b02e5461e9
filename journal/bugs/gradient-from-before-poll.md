# A gradient from before a `poll` counted for another batch

Subject: Training. Rank 2. Fixed.

Found by an independent test of the adapter, by a model. Four samples were then used twice and four never, in a program without PyTorch.

`commit` stamps a gradient with the step at which it is called. If a `poll` has moved the worker on, and the state's `Sampler` has not been
asked for a batch since, it now leaves the gradient out. A `step=` argument would have left the default wrong. It costs a walk of the
state's tree after such a `poll`. A `State` of the program's own is not searched for samplers.

Test: `tests/worker/test_notes.py::test_a_gradient_from_before_a_poll_that_moved_the_worker_on_is_left_out`.
