# The woken open member took the only vote, gave up its place, and the run stopped

Subject: Group. Rank 1. Fixed.

**Found by** an independent test of the fixes to the group, by a model. One member was open and one was hidden, and updates were 4 MB.
The open one's trainer hung, and then its host was paused for 12 to 18 s. A second after it woke, the run stopped for good, although
nobody had been killed. That happened in 4 of 15 runs on real processes, and in none of 6 at af5287e. fb2b2b0 caused this, and no release has it.

**Cause.** fb2b2b0 [kept a silent last open member for 30 s](dropped-open-member-cannot-return.md), so it could fall further behind than
the log holds. Once it was heard again, `Leader._seats` made it the only voter. It had just been told that it was too old to replay, so it
gave up its incarnation, and the only vote with it.

**Fix.** The wait is undone, and such a member is evicted like any other. The bug that the wait mended was milder, since the lab trained on.
The lab then trained on in 12 of 12 runs on real processes, four of them with two hidden members.

**Not tried.** To give no new seat to a lagging member would keep the wait. But the proposer's knowledge of who lags can be out of date, and
with updates this large the member could not come back anyway.

**Cost.** A pause or a cut of a few seconds during the hang locks the open member out again.

**Test.** `tests/lab/simulator/test_nat.py::test_a_lab_trains_on_when_the_only_open_member_wakes_too_far_behind_to_replay`
