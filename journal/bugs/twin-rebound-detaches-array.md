# A load detached an array whose second path had been rebound

Subject: States. Rank 2. Fixed.

**Found by** an independent test of a new fix, by a model. With one array built at `w` and `best`,
`apply` gave `best` a copy and tied `head` to a view of `w`. After a restore the program's own `w`
still held zeros.

**Cause.** Of two arrays that come to overlap, the one that `apply` has replaced gives way. An array
counted as replaced if any of its paths was rebound.

**Fix.** It counts so only if all of them were.

**Test.**
`tests/state/test_sharing.py::test_an_array_that_kept_one_of_its_paths_stays_beside_a_new_view_of_it`
