# `ndarray.resize` raises on an array of the state

Subject: States. Rank 3. Open.

**Found by** an independent test, by a model.

**How it shows.** In `apply`, `state["w"].resize(n)` raises numpy's `ValueError`, which says to use `np.resize`. At 22d16f27, `refcheck=False` got past that for a small state. It no longer does.

**Cause.** numpy refuses to move the memory of an array that anything else refers to, even weakly. The library keeps views of the arrays, and since [loads fill locked arrays](repair-detaches-a-locked-array.md) it knows each by a weak reference.

**Tried.** Nothing. Strong references would keep replaced arrays alive. numpy allows `refcheck=False` only for memory that nothing shares, and here the views would be left on freed memory. To know an array by its `id` alone would let a load write into another that took its place. `state["w"] = np.resize(state["w"], n)` works.

**Test.** `tests/known/test_joins.py::test_an_array_of_the_state_can_be_resized_in_place`
