# A worker that was dropped for hanging is never called back

Subject: Group. Rank 3. Fixed.

**Found by** a run of fresh seeds, by a model: seed 1200047026.

**How it showed.** The founder's trainer hung, and it gave up its seat. It was then cut off for 8 s, in which every member that it knew left or died. It said for ever that the majority was lost, while the others trained on.

**Cause.** The proposer calls the evicted, so that they can find the group again. A worker whose sidecar resigns for a hung trainer counted as one that had left.
The calls also ended once the worker had been heard to know of its removal, although it could be cut off after that.

**Fix.** Everybody who is removed without asking to leave counts as evicted, and is called for as long as its process may live.

**Test.** `tests/lab/simulator/test_left_behind.py::test_a_founder_that_was_dropped_for_hanging_is_called_back_by_members_it_never_knew`
