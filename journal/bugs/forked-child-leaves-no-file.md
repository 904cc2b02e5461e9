# A forked child that fails with its worker open leaves no rescue file

Subject: Operators. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** The run's last worker lived in a child that `multiprocessing` had started by `fork` or `forkserver`. It had no `with` block and no `close`, and ended by an exception or `sys.exit(1)`. Under `spawn` it left a file.

**Cause.** Such a child ends through `os._exit`, so no function of `atexit` runs.

**Fix.** A child that opens a worker registers the same function with the finalizers of `multiprocessing`. It reads the status from the frame that has called the child's function.

| way to learn how the child ended | result |
| --- | --- |
| `sys.exception()` in the finalizer | It works on Python 3.11. By 3.15's source, finalizers there run after the exception has passed. It would also stop a worker that another thread is still training. |
| The frame's `exitcode`, noted by the finalizer | On 3.15 under `forkserver`, `atexit` ran first, and left a file after a good end. |
| The frame's `exitcode`, read by whoever asks | Chosen. Python 3.11 finalizes before it has the status, so there a thread waits for the others to end. |

A child of a bare `os.fork` that calls `os._exit` runs no code at its end, like one that is killed.

**Tests.** `test_a_child_that_fails_with_its_worker_open_keeps_the_state` and the one after it in `tests/worker/test_exits.py`. They pass on Python 3.11 and 3.15.
