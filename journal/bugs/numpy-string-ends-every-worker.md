# A numpy string in the state ended every worker

Subject: States. Rank 1. Fixed.

**Found by.** An independent test of states and joins, by a model.

**How it showed.** `state["best"] = SOURCES[np.argmax(x)]` raised `UnsupportedValue` on all workers at one step. So did
dates, bytes and records, and a file name with a surrogate raised `UnicodeEncodeError`.

**Cause.** Only `np.number` and `np.bool_` were taken for numpy scalars, and every `str` was assumed to be UTF-8.

**Fix.** Any numpy scalar without objects is encoded by its type and bytes. Strings are rebuilt directly, since an array
would drop their trailing zeros. Text with surrogates has a tag of its own.

**Cost.** A state that holds such text cannot be read by the earlier release, which could not write it either.

**Test.** `tests/state/test_sharing.py::test_any_numpy_scalar_record_or_text_that_apply_adds_is_loaded`
