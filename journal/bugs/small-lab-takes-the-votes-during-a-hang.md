# While the only open member hung, a small lab could get the majority

Subject: Group. Rank 1. Fixed.

**Found by** an independent test of the fixes to the group, by a model. No release has it.

**How it showed.** One member was open, and labs of two and four were hidden. Its trainer hung. If the lab of two then died, the run needed `recover`. If that lab was cut off for 6 s, it evicted the other five.

**Cause.** [The two hidden voters](hung-open-member-keeps-the-only-vote.md) were the oldest, whatever their lab.

**Fix.** They come from the region with the most hidden members. One from each lab lost on paper: they would have no link once the open member was killed.

**Cost.** An outage of that largest lab during the hang still stops the run, or lets it go on without the rest.

**Test.** `tests/lab/simulator/test_nat.py::test_the_largest_lab_votes_while_the_only_open_member_hangs`
