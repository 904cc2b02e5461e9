# `ndarray.resize` raised on an array of a small state

Subject: States. Rank 3. Fixed.

**Found by** an independent test, by a model.

**How it showed.** In `apply`, `state["w"].resize(n, refcheck=False)` raised numpy's `ValueError`. At 22d16f27 it worked for a state of up to 32 MiB, though [not for a larger one](large-states-array-cannot-be-resized.md).

**Cause.** numpy refuses to resize an array that has a weak reference, and since [loads fill locked arrays](repair-detaches-a-locked-array.md) the library had one to each.

**Fix.** All marks on an array are on a token, and `state/identity.py` has the array's only weak reference. That is left off while a small state's walk keeps the array alive anyway.

22d16f27 went on reading freed memory if two resizes in one step brought the old shape back. A walk that is kept now compares the arrays' addresses too.

**Cost.** One small object for each array. The addresses are compared [in the pass that compares the shapes](many-arrays-slow-every-step.md).

**Tests.** `tests/state/test_resize.py`
