# A moderate fault passes the screening, and without a sampler a rare sample is clipped

Subject: Training. Rank 2. Open.

**Found by** a reading of the project's own record, by a model.

**How it shows.** A worker with seven times the rate counts in full. So does a flipped bit in the live weights or the inner optimizer that keeps the offer under eight times the median, and a wrong rate that most workers have.
Without a sampler, a sound offer over that size is clipped, and the rest of it is lost.

**Cause.** The screening knows only each offer's size. Sound offers have reached 3.5 times the median, and without a sampler nobody can train on the same batches to confirm a large one.

**What was tried.** [Comparing declared rates](../wrong-rates.md) was built twice and undone, since it cut or threw out sound workers. Carrying the clipped rest forward was not built, since it would let a flipped weight in piece by piece.

**Tests.** `tests/known/test_offers.py`, which are expected to fail.
