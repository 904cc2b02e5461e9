# A tree of very many arrays more than doubled the time of each step

Subject: Views. Rank 4. Fixed.

**Found by** an independent test, by a model.

**How it showed.** With 200,000 arrays of 16 bytes, a step of 0.2 s took 0.56 s. At 22d16f27 it took 0.20 s.

**Cause.** [Every state is now hashed three times in each step](large-states-wrong-gradients-count.md). Each hash first compared every key, array and shape in Python, and joined all the buffers again. The hashing itself took 4 ms.

**Fix.** Two native loops make those comparisons, and a small state's joined buffers are kept for as long as its walk is. The step takes 0.27 s, on four cores of a shared machine.

**Cost.** The native code reads the first fields of numpy's array object, whose layout is part of numpy's binary interface.

**Tests.** `tests/state/test_kept_walk.py`
