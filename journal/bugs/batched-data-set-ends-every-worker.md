# A data set that gives whole batches ended every worker

Subject: Connectors. Rank 3. Fixed.

**Found by.** An independent test, by a model.

**How it showed.** Each died of `TypeError: unhashable type: 'slice'`.

**Cause.** A step's samples were read at once, and the result was sliced into batches.

**Fix.** The indices are split, and each batch is read by itself.

**Cost.** A sample that fills a batch under `drop_last` is read again.

**Test.** `tests/torch/integrations/test_own_code.py::test_a_data_set_may_give_whole_batches`
