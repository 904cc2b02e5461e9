# A new rate is ignored beside `after_step` and a checkpoint from before 028297a

Subject: Training. Rank 2. Fixed.

Found by a reading of the project's own record, by a model. Such a file does not say what its run began with, so a changed program cannot be
told from a hook that has changed the rate. The saved rate stays, and a warning says so.

**Why a hook hides it.** One run began with 0.01, and its hook halved that four times. Another began with 0.5, and its hook set 0.01/16 in a first
step that had no gradient. Their files say the same of the rate. A program that restores with 0.5 has changed the first, and must get 0.5, and has not changed
the second, which must keep 0.01/16. Playing the hook from step 0 would tell them apart, but it would also log, evaluate and write to the weights again.

That argument does not cover `ReduceLROnPlateau`, whose rate falls only by its known factor. A rate from which no number of reductions leads to the
saved one was taken for new. One from which some do, as
ten times the old rate with a factor of 0.1, was still taken as unchanged.

**Fix.** `restore` raises with the name, and the program [says whose value wins](../restore-preferences.md).

Test: `tests/torch/state/test_restore.py::test_a_new_rate_applies_beside_after_step_and_an_earlier_releases_checkpoint`.
