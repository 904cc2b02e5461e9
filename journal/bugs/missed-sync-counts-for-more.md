# Work counts for more when a worker misses a sync

Subject: Training. Rank 4. Fixed.

**Found by** a test that was put back to its earlier bound and timing.

**How it shows.** Two sound workers sync four parts with no overlap, and their threads are delayed at random. The weights then move up to twice as far for each step as they do in lockstep, and rounding takes that just past the test's bound of two.

**Cause.** A sync takes the mean of the offers that it has. If one worker of a pair misses it, the other's counts whole. The missed work goes out later, and counts whole too if that sync has no other offer.
Each sample still reaches each part once. Among many workers the effect is the share that misses.

**Fix.** A trainer that has unsent work for a part, and no offer ready, declares that work's weight. The sum is divided by that too. One that hangs, pauses for over 2 s or is held back declares none, so it does not slow the group.

**Cost.** Nine bytes in each entry of a header. If the worker dies before it sends that work, the earlier sync was that much shorter. A worker whose whole answer comes too late declares nothing, and is left out of the mean as under `Replica`.

**Tests.** `tests/torch/schemes/test_kept_work.py::test_work_counts_for_no_more_because_another_worker_has_missed_the_sync`. `test_rates.py` holds its bound of twice the rate at the real timing again.
In 24 runs under random delays, the most was 1.67 times.
