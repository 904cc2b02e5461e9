# In a region of several NATs, a hidden member can pass for open again

Subject: Group. Rank 4. Open.

**Found as** the remainder of [an earlier fix](hidden-mark-lapses-beside-later-joiners.md), and shown in the simulator by a model.

**How it shows.** The voters and the region's first eight hidden members share one NAT, and the outsider that found them hidden dies. Their marks
lapse after 30 s. Members from the region's other NATs then miss a few steps, until they have found them hidden again.

**Cause.** Only those eight renew the marks, and they can all dial each other.

**Not tried.** Every hidden member could renew them, which takes 25,000 tries every 10 s among 160. The manual's advice, a region for each lab,
avoids it.

**Test.** `tests/known/test_group.py::test_a_member_stays_undialable_in_a_region_of_several_nats`
