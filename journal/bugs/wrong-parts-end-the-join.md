# An `apply` that raised on a part that had not come ended the join

Subject: States. Rank 3. Fixed.

**Found by.** An independent test of states and joins, by a model.

**How it showed.** An `apply` read a part outside its scope, and divided by a value that was still zero. `join` raised that error, although a wrong declaration is promised to cost only time.

**Cause.** Only wrong bytes made a joiner give up pulling in parts.

**Fix.** An exception in a partial update does so too. If `apply` also raises on the whole state, that error ends the worker.

**Tests.** `tests/worker/test_inseparable.py`
