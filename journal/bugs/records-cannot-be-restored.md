# An array of records was saved, and could not be restored

Subject: States. Rank 2. Fixed.

**Found by.** An independent test of states and joins, by a model.

**How it showed.** An array of type `np.record` that `apply` had added gave `ProtocolError` in a restore or a join.

**Cause.** Its type prints as `(numpy.record, [...])`, which the parser did not know. Names were also cached by type,
and a record type equals the plain structured one, so the name depended on which a process had met first.

**Fix.** That form is parsed, and structured types' names are not cached.

**Cost.** None.

**Test.** `tests/state/test_sharing.py::test_any_numpy_scalar_record_or_text_that_apply_adds_is_loaded`
