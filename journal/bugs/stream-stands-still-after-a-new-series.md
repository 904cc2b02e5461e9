# A stream stood still when a deal took its edge up again

Subject: Group. Rank 3. Fixed.

**Found by** an independent test, by a model, on real processes, in code that was never released.

**How it showed.** After a change of owners, a step stood still until the leader renewed the streams. Nothing was lost.

**Cause.** The two ends of an edge number its sinks alike only if both count the same slots. A receiver kept its count for an edge that the sender had dropped, and expected sinks from members that had none for it under that slot's deal.

**Fix.** Both ends forget an edge that no open deal has, and a job expects only the senders of its own deal. It costs nothing.

**Test.** `tests/group/test_changing_deals.py::test_an_edge_that_a_deal_has_long_dropped_goes_on_with_its_streams`
