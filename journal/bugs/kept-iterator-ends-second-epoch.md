# An Accelerate loop that kept its iterator ended in its second epoch

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test of the repairs to the connectors, by a model.

**How it showed.** With `batches = iter(loader)` in each epoch, every worker raised a misleading `ValueError` at the
second epoch's first batch. 028297a ran it.

**Cause.** e957677 takes an `iter(loader)` for a look while the loop's own iterator is alive. The last epoch's still
was.

**Fix.** Each epoch forgets the last one's iterator.

**Cost.** None.

**Test.** `tests/torch/integrations/test_accelerate_alone.py::test_an_iterator_that_outlives_its_epoch_does_not_hide_the_next`
