# Many bad samples in full batches leave many sound ones owed

Subject: Training. Rank 2. Open.

**Found by** an independent test, by a model.

**How it shows.** All of a program's batches are full, and a large share of them has a sample whose gradient is not finite. With batches of 64 and one such sample in a hundred, a simulated epoch of 16,000 ended with 6,783 samples owed, and took 3,904 steps in place of 63. With batches of 16 it was 857 samples. Only bad samples are given up, and earlier releases skipped each such batch whole.

**Cause.** Each piece of a [trial](../trials.md) is filled up to a full batch with samples that were never tried. Those fail about as often as any batch, so the trials multiply until the epoch has no filler left.

Nor would better fillers be enough. Each halving needs a success, which uses up a whole batch. So one bad sample takes about seven of an epoch's batches to find, and at 64 to a batch the fillers run out from one bad sample in 500.

**Tried.** Drawing fresh fillers before those of failed pieces changed little: 6,588 and 1,067 samples stayed owed.

Two other designs were built as models outside the sampler, with one try for each batch and 16 times an epoch's tries in all. One deals the unused samples in new random batches. The other keeps each sample's odds of being bad, by belief propagation over all failures, and deals the least suspect. The table has the sound samples that stayed unused, on one seed.

| samples | batch | bad | the sampler | random batches | least suspect first |
| --- | --- | --- | --- | --- | --- |
| 1,600 | 32 | 2% | 640 | 192 | 224 |
| 16,000 | 64 | 0.2% | 1,056 | 224 | 288 |
| 16,000 | 64 | 1% | about 6,600 | 1,824 | 1,760 |
| 3,200 | 64 | 3% | | 1,184 | 1,248 |

Neither comes near one batch, and neither was taken. The bad samples' share of the rest rises, so the chance of a sound batch falls exponentially. Nearly all of those steps fail, which lowers a loss scale and makes the workers look broken.

**What is left to try.** A trial whose gradient is thrown away could be filled with any samples, and would use up none. Every scheme's `commit` would have to know of it, and a program that calls `advance` itself could not. Short pieces would settle it too, but the program may rely on full batches.

**Remedy.** A data set whose length is no multiple of the batch size gets short pieces, which need at most one filler.

**Test.** `tests/known/test_owed.py`
