# A mixture took a data set's whole batch for a list of samples

Subject: Training. Rank 1. Fixed.

**Found by** a model's reading of the loader, and reproduced.

**How it showed.** A `__getitems__` that gave a dict of columns put the columns' names into the batch, in place of samples.

**Cause.** The sources' reads were joined with `+=`.

**Fix.** A read that is a mapping, or has another length than was asked for, is refused with the source's name.

**Test.** `tests/torch/data/test_mixtures.py::test_a_source_that_gives_whole_batches_is_refused_in_a_mixture`
