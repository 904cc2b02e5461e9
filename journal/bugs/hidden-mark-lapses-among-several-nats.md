# In a region of several NATs, a hidden member could pass for open again

Subject: Group. Rank 4. Fixed.

**Found as** the remainder of [an earlier fix](hidden-mark-lapses-beside-later-joiners.md), and shown in the simulator by a model.

**How it showed.** The voters and the region's first eight hidden members shared one NAT, and the outsider that had found them hidden died. Their marks
lapsed after 30 s. Members from the region's other NATs then missed a few steps.

**Cause.** Only those eight renewed the marks, and they could all dial each other.

**Fix.** Every other hidden member tries those eight. One that reaches none of them renews its region's marks too.

**Cost.** Eight tries for each hidden member, once, if a region has one NAT. Otherwise a member of another NAT repeats up to one try for each hidden member of its region every 10 s.

**Test.** `tests/lab/simulator/test_lapses.py::test_a_member_stays_undialable_in_a_region_of_several_nats`
