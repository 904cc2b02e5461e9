# `Puller` did not take what `transfer.pull` takes

Subject: States. Rank 3. Fixed.

**Found by.** An independent test of states and joins, by a model.

**How it showed.** A folder as credentials gave `NoRunFound`, and a dict as the state `AttributeError`.

**Cause.** Only the function converted its arguments.

**Fix.** `Puller` converts them, and the function passes them on.

**Cost.** None.

**Test.** `tests/transfer/test_loads.py::test_a_puller_takes_a_folder_and_a_tree`
