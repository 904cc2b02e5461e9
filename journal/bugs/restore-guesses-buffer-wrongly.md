# A restore keeps a new random draw, or garbage, in a non-persistent buffer

Subject: Training. Rank 2. Fixed.

Found by an independent test of the adapter, by a model. The manual says that values which the program computed apply, and the restore
guesses whether it did.

One of the finder's three cases is fixed: a new table whose values are all equal is kept (`tests/torch/state/test_meta.py`). For the other two,
nothing that the restore looks at tells a new draw from a new rotary base, and garbage after `to_empty` has the version of a computed table. Always
giving the saved values would silently undo a new rotary base, which is documented and works. A warning names the buffer. A way out is to
have the program name such buffers, with an upgrade step.

**Why nothing can tell.** One program fills its buffer with `torch.rand(3)`, and needs the saved values. Another is changed to `torch.tensor([...])` with the three numbers
that the first has drawn, and needs its own. Both have built the model before Swarmfill is called, so nothing can record how. It gets the same
bytes, the same version and the same checkpoint. Garbage after `to_empty` can hold those bytes too. A second construction would show a random buffer, but the
adapter is given a model and no way to build one.

**Fix.** `to_empty` is now recorded, so its buffers get the saved values. For a random draw or a new setting, `restore` raises with the name, and the program [says whose value wins](../restore-preferences.md).

Test: `tests/torch/state/test_restore.py::test_an_unchanged_program_gets_its_random_buffer_back`.
