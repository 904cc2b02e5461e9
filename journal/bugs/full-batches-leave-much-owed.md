# Many bad samples in full batches leave many sound ones owed

Subject: Training. Rank 2. Open.

**Found by** an independent test, by a model.

**How it shows.** All of a program's batches are full, and a large share of them has a sample whose gradient is not finite. With batches of 64 and one such sample in a hundred, a simulated epoch of 16,000 ended with 6,783 samples owed, and took 3,904 steps in place of 63. With batches of 16 it was 857 samples. Only bad samples are given up, and earlier releases skipped each such batch whole.

**Cause.** Each piece of a [trial](../trials.md) is filled up to a full batch with samples that were never tried. Those fail about as often as any batch, so the trials multiply until the epoch has no filler left.

**Options.** Drawing fresh fillers before those of failed pieces changed little: 6,588 and 1,067 samples stayed owed. Short pieces would settle it, but the program may rely on full batches. A data set whose length is no multiple of the batch size gets short pieces already.

**Test.** `tests/known/test_owed.py`
