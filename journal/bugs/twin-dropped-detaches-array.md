# A load detached an array because the one that it had replaced once had a second path

Subject: States. Rank 2. Fixed.

**Found by.** An independent test of the fixes, by a model.

**How it showed.** One array was built at `head` and `initial`. `apply` set `initial` to None and tied `head` to a view of
`w`. After a restore the program's own `w` still held zeros.

**Cause.** An array counts as replaced [only if all its paths were rebound](twin-rebound-detaches-array.md), and a path that
holds no array any more is not rebound.

**Fix.** Only a path that has an array in the loaded values keeps one from counting as replaced.

**Cost.** Such a load decodes the values once more.

**Test.**
`tests/state/test_sharing.py::test_an_array_whose_other_path_was_dropped_gives_way_to_one_that_was_not_replaced`
