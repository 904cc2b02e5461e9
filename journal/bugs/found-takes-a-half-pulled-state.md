# `found` took a state that a failed `transfer.pull` had half overwritten

Subject: States. Rank 3. Fixed.

**Found by.** An independent test of states and joins, by a model.

**How it showed.** A program caught the `JoinRefused` of a pull, and founded a run from what was left.

**Cause.** Only joins and restores marked a state as partly loaded.

**Fix.** A pull does so too, and clears the mark when it succeeds.

**Tests.** `tests/transfer/test_failed_pull.py`
