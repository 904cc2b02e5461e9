# A worker that trained inside an `except` clause got a sound batch given up when it left

Subject: Training. Rank 2. Fixed.

**Found by** an independent test of the clients, by a model. 028297a did not do it.

**How it showed.** A program caught `FileNotFoundError` from its checkpoint, trained in that clause, and left by `break`. It logged that the error had ended it on its batch, and its companion gave those 8
samples up in each epoch.

**Cause.** A worker that closes asks Python for the current exception, which is the clause's for as long as that runs. A leave between batches lost its orderly farewell in the same way.

**Fix.** The exception that is being handled when a worker begins is marked, and a marked one is no cause. Keeping it to compare with would keep its frames alive, with the tensors of a step that had run
out of memory. Taking the exception from `__exit__` would miss a call of `close`.

**Cost.** That exception has one more attribute. If the program raises the same object again inside the worker, no batch is named.

**Test.** `tests/torch/data/test_bad_data.py::test_an_exception_that_was_handled_before_the_worker_began_is_not_why_it_leaves`
