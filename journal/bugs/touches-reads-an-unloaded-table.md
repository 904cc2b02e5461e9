# `touches` read a transposed common array before it was loaded

Subject: States. Rank 3. Fixed.

**Found by.** An independent test of states and joins, by a model.

**How it showed.** `touches` looked its answer up in a transposed common array. An update passed during a join in parts, and the join ended with a `ConfigError` about a part that does not exist.

**Cause.** An array that is not contiguous is loaded through a copy. The common state's copies were written back only before the first `apply`, which is after the first `touches`.

**Fix.** The common state is settled as soon as it has been written, for every kind of state.

**Tests.** `tests/transfer/test_common_state.py::test_a_transposed_common_array_is_loaded_before_touches_can_read_it`
