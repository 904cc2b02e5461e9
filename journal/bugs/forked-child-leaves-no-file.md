# A forked child that fails with its worker open leaves no rescue file

Subject: Operators. Rank 2. Open.

**Found by** an independent test, by a model.

**How it shows.** The run's last worker lives in a child that `multiprocessing` has started by `fork` or `forkserver`. It has no `with` block and no `close`, and ends by an exception or `sys.exit(1)`. Under `spawn` it leaves a file.

**Cause.** Such a child ends through `os._exit`, so no function of `atexit` runs.

**Left to try.** Register the same function with the finalizers of `multiprocessing`, and learn the child's status there. Nothing has been tried.

**Test.** `tests/worker/test_exits.py::test_a_forked_child_that_fails_with_its_worker_open_keeps_the_state`
