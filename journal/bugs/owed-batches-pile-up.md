# Owed batches pile up in a run of many epochs

Subject: Training. Rank 3. Fixed.

**Found by** the tests of [the trials](../trials.md), by a model.

**How it shows.** A batch has cost its workers, and nobody replaces them. Each later epoch then owes its samples too, and every step reads all owed batches. The sampler's step took 4, 10 and 25 ms after 10, 100 and 300 epochs, on a busy machine. A bad sample whose trial finds no filler adds one in each epoch too. Nothing is lost.

**Fix.** A bound would skip sound samples. So an ended epoch's batches that cannot be tried are kept in a list that no step parses (`data/dormant.py`). All come back when anything changes that kept them: the suspects that bar them, the last worker's company, or the data's end. So they do at a restore. One epoch's come back for a trial in that epoch.

**Cost.** Each still takes about 100 bytes of the state.

**Test.** `tests/data/test_trials.py::test_the_batches_that_each_step_reads_do_not_grow_with_the_epochs`
