# A joiner shares the same old copy four times, and is refused

Subject: Group. Rank 4. Fixed.

**Found by** a run of fresh seeds, by a model: seeds 1200025617 and 1200031355.

**How it showed.** A join failed in a healthy run whose log was very short.

**Cause.** The donor's memory held an earlier joiner's copy, so the second joiner shared it. The updates after that step were gone. Each new try shared the same copy.

**Fix.** A worker that pulls again shares only a copy of the present step, and otherwise waits for room.

**Test.** `tests/lab/simulator/test_lapses.py::test_a_joiner_does_not_share_again_a_copy_whose_updates_are_gone`
