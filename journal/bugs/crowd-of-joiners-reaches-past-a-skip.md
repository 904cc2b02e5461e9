# A crowd that joined during a spike reaches past `skip_samples`

Subject: Training. Rank 1. Open.

**Found by** the tests of [a related fix](skip-misses-the-spike.md), by a model.

**How it shows.** The group more than doubles between the checkpoint and the spike's end, and the joiners' leases hold more than a quarter of the skip. A few of the first batches of the last joiners are then dealt again after the restore.

**Cause.** A joiner trains on the front of a lease that lies past all others, and the checkpoint does not say who will join. The skip allows for a group that doubles.

**Options.** A larger margin skips far too much in small runs. A count of dealt samples in place of `samples_used` would be exact, and would need a new figure for operators. Until then, add a round of the further workers' batches to the skip.

**Test.** `tests/known/test_skips.py`
