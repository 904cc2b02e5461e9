# In a region of two, a fast link was measured at its slow neighbor's rate

Subject: Group. Rank 4. Fixed.

**Found by** timing eight workers on cards of 1 to 25 Gbit/s, by a model.

**How it showed.** A card of 16 Gbit/s was measured at about 1.5. So the slow members kept getting stripes, and the deals changed again and again.

**Cause.** A link counts as full if most of the edges that carry its deposits are waiting. With one such edge, that holds as well if its receiver is slow.

**Fix.** An owner with one such edge asks its other edges too. [The timings](../cost-since-81ce9419.md#after-the-fixes) have the gain. A member that owns nothing still has only that edge, which [remains a fault](slow-link-overloads-a-small-region.md).

**Cost.** Such an owner's slow link is found only while its far edges are backed up too.

**Test.** `tests/group/test_link_meter.py::test_nor_does_a_slow_neighbor_that_takes_all_its_deposits`
