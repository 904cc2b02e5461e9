# A restore keeps a new random draw, or garbage, in a non-persistent buffer

Subject: Training. Rank 2. Open.

Found by an independent test of the adapter, by a model. The manual says that values which the program computed apply, and the restore
guesses whether it did.

One of the finder's three cases is fixed: a new table whose values are all equal is kept (`tests/torch/test_meta.py`). For the other two,
nothing that the restore looks at tells a new draw from a new rotary base, and garbage after `to_empty` has the version of a computed table. Always
giving the saved values would silently undo a new rotary base, which is documented and works. A warning names the buffer. A way out is to
have the program name such buffers, with an upgrade step.

**Not tried.** The adapter could record how a buffer was made, or the checkpoint could hold what a second construction gave.

Test: `tests/known/test_training.py::test_an_unchanged_program_gets_its_random_buffer_back`, which is expected to fail.
