# A late save to a bucket once returned a URL that was not there

Subject: Operators. Rank 2. Open.

**Found by** [the main job under faults](../the-main-job-under-faults.md), once in 42 jobs, on seed 8201.

**How it shows.** Six workers saved at step 368 as the run ended. The slowest took 5 s, found step 369 in place, and returned the URL of an unconfirmed manifest of 368. A restore from it, 0.15 s later, gave "not found".
The bucket's own checkpoint had been read back with the same weights.

**Cause.** It is not known. The record has no save after that one, which [may delete such a URL](saved-url-is-already-deleted.md).

**Test.** None. It has not been repeated.
