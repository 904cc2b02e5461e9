# A forced founder yielded to another machine's restore, and then founded too

Subject: Operators. Rank 2. Fixed.

**Found by** the seeded test of random sequences, by a model.

**How it showed.** After `take-over --force` in a closed job, another machine had a checkpoint of the very same state. It claimed the run, and two runs began.

**Cause.** A claim ends a vote, but not a force.

**Fix.** A waiting machine that is about to found by force answers nobody, so no claim can succeed.

**Test.** `tests/start/test_sequences.py`, seeds 1507 and 1803.
