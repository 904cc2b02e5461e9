# `ndarray.resize` raises on an array of a state of over 32 MiB

Subject: States. Rank 3. Limit.

**Found by** a model, while it mended [small states](array-cannot-be-resized-in-place.md). 22d16f27 does the same.

**How it shows.** In `apply`, `resize(n, refcheck=False)` on an array that the program has built raises numpy's `ValueError`, which names the remedy: `state["w"] = np.resize(state["w"], n)`.

**Why no rule serves all.** During `apply` the library can refer to such an array in only three ways.

| the reference | what follows |
| --- | --- |
| Weak, as now | numpy refuses the resize, before anything has changed. |
| Strong | An `apply` that replaces its arrays [doubles the memory](late-replacement-doubles-memory.md). |
| None | One `apply` locks the array. Another frees it, and puts a new locked constant in its place, which can get the same `id` and address. A load [must fill the first](repair-detaches-a-locked-array.md) and must not write to the second, and they look alike. |

**Test.** `tests/known/test_joins.py::test_an_array_of_a_large_state_can_be_resized_in_place`
