# One sample ended a pair of workers after every restore

Subject: Training. Rank 1. Fixed.

**Found by.** An independent test of the PyTorch adapter, by a model.

**How it showed.** A sample that raised in the loop ended 18 workers in nine starts, and nothing named it.

**Cause.** The survivor got the batch eight steps later, so what the sampler had learned died before any checkpoint.

**Fix.** The last worker gets no batch that has cost another while its epoch has any other. If that other raised an
exception on this very batch, it is then [owed](../owed-batches.md). After a silent death it is tried, since that is most often a
preemption. An exception in `worker.batches` logs the batch's indices.

**Cost.** If one of a pair raises for a reason of its own and nobody replaces it within the epoch, one sound batch is
kept back, counted and logged, [until it has company](spared-batch-stays-out-for-good.md).

**Test.** `tests/data/test_quarantine.py::test_the_last_worker_is_spared_a_batch_that_has_cost_the_other` and
`tests/torch/data/test_bad_data.py::test_an_exception_on_a_batch_is_logged_and_spares_the_last_worker`
