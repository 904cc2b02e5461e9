# An optimizer's step that finds no memory ends its worker

Subject: Training. Rank 3. Open.

**Found by.** A model that read what the journal admits.

**How it shows.** `commit` raises, and the worker closes. So it does for plain DiLoCo's outer step, on a GPU, and for [a small object of the library's](../shortages.md#what-is-left).

**Cause.** The step works in place, so after an error the state may be half a step on. To run it again would step some parameters twice.

**Tried.** Nothing. The worker could pull the state again, but that helps only if another has had the memory.

**Test.** `tests/known/test_adapter.py::test_a_worker_outlives_a_step_that_finds_no_memory_once`
