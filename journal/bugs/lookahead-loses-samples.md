# An Accelerate loop that fetched ahead lost its last samples

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test, by a model.

**How it showed.** 4 of 42 samples were in no update, and nothing was said.

**Cause.** A batch that was fetched early was committed as skipped, and the last gradient was dropped.

**Fix.** The loop is refused when a model is given a batch that was committed as skipped. If it has copied the batch, it is refused at its last gradient. Before the first step, such a loop cannot be told from one that skips its first batch.

**Cost.** The refusal comes after one batch has been skipped.

**Test.** `tests/torch/integrations/test_own_code.py::test_a_loop_that_fetches_a_batch_ahead_is_refused`
