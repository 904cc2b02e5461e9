# A rank that exits with an error passed for one that has left in order

Subject: Training. Rank 3. Fixed.

**Found by** an independent test, by a model, as a lead.

**How it showed.** A rank with no `with` block called `sys.exit(1)`, or closed its worker in a `finally` clause while an exception passed. The other ranks were not ended. If they waited in a collective that does not notice a death, the worker kept its place in the group until it was taken for hung.

**Cause.** At its exit a rank looked only for an uncaught exception, and `close` looked for none.

**Fix.** `close` looks at the passing exception, as the `with` block does. After a `sys.exit`, only the C library learns the status, so it sends the word that the rank has left in order. To take every such exit for a failure would end a rank 0 that is still exporting the model.

**Test.** `tests/torch/ranks/test_exits.py`
