# Some shortages of memory within a step still end their worker

Subject: Training. Rank 3. Limit.

**Found by** a model, while it fixed [the usual case](optimizer-without-memory-ends-the-worker.md).

**How it shows.** `commit` raises, and the worker closes, if the memory is refused to the program's own Python code, to an extension's operator, to a sharded tensor, or to an operation that writes many tensors in place.
So it does on a GPU, for [a small object or temporary of the library's](../shortages.md#what-is-left), and if the process gets its first limit in the middle of a step.

**Why it must stay.** A hook or an operator that fails before its first write raises the same error as one that fails after it. The first must be run again, and the second must not.
Only a copy of the state could undo the difference, and [that was built and measured](half-a-step-cannot-be-saved.md): 12 bytes for each parameter. A GPU's memory is the process's own, so waiting frees none.

**Test.** `tests/known/test_adapter.py::test_a_worker_outlives_a_step_that_finds_no_memory_once`
