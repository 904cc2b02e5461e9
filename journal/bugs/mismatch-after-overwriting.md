# "Nothing was loaded" was said of arrays that had been overwritten

Subject: States. Rank 2. Fixed.

**Found by.** An independent test of states and joins, by a model.

**How it showed.** With an `OrderedDict` as the group's root and a `dict` here, every array was written and
`LayoutMismatch` then said that nothing was.

**Cause.** The root's type was compared in `finish`. A mismatch on a pull's second try had the same false message.

**Fix.** The root's type is compared in `load`, for seeded state too. Letting any mapping take any other lost, since the
type is digested. `LayoutMismatch` has `state_changed`, like `JoinRefused`.

**Cost.** None.

**Test.** `tests/state/test_sharing.py::test_a_root_of_another_type_is_refused_before_anything_is_written` and
`tests/transfer/test_loads.py::test_a_mismatch_after_a_write_does_not_say_that_nothing_was_loaded`
