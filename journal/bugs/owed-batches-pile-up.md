# Owed batches pile up in a run of many epochs

Subject: Training. Rank 3. Open.

**Found by** the tests of [the trials](../trials.md), by a model.

**How it shows.** A batch has cost its workers, and nobody replaces them. Each later epoch then owes its samples too, and every step reads all owed batches. The sampler's step took 4, 10 and 25 ms after 10, 100 and 300 epochs, on a busy machine. A bad sample whose trial finds no filler adds one in each epoch too. Nothing is lost.

**Options.** A bound would skip sound samples. Keeping the parked batches where no step reads them would cost only their room in the state.

**Test.** `tests/known/test_owed.py`
