# A corrupt file with samples in most batches ends the worker after five minutes

Subject: Training. Rank 3. Open.

**Found by** an independent test, by a model. 22d16f27 does the same.

**How it shows.** One file, 4% of a shuffled data set, goes corrupt for good. With batches of 64, the worker waits five minutes and then raises, where it should skip those samples. Two of three seeds did so. Batches of 4 pass.

**Cause.** To see whether the storage answers, the loader reads four whole batches, the same at each try. 93% of those hold a bad sample, so the storage passes for away. Reading single samples has not been tried.

**Built, and left out.** A fix in the loader passed the loader's tests. It had no independent test, and a mistake there would skip sound samples in an outage, which is worse than this bug.

**Test.** `tests/known/test_outages.py`
