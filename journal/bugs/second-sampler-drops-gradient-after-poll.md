# With two samplers in the state, a sound gradient after a `poll` was left out

Subject: Training. Rank 4. Fixed.

Found by an independent test of the fixes, by a model. The [check for a stale gradient](gradient-from-before-poll.md) caused it, by
wanting every sampler to have been asked again.

One is now enough. It costs nothing.

Test: `tests/worker/test_notes.py::test_a_gradient_from_before_a_poll_that_moved_the_worker_on_is_left_out`.
