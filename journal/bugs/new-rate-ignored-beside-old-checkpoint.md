# A new rate is ignored beside `after_step` and a checkpoint from before 028297a

Subject: Training. Rank 2. Open.

Found by a reading of the project's own record, by a model. Such a file does not say what its run began with, so a changed program cannot be
told from a hook that has changed the rate. The saved rate stays, and a warning says so. The file lacks what a fix would need.

Test: `tests/known/test_training.py::test_a_new_rate_applies_beside_after_step_and_an_earlier_releases_checkpoint`, which is expected to
fail.
