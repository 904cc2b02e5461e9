# A hidden lab stood still while the woken open member replayed

Subject: Group. Rank 3. Fixed.

**Found by** an independent test of the fixes to the group, by a model. One member was open and two were hidden, and updates were 500 KB.
The open one's trainer hung, and then its host was paused for 20 s. It woke with 40 Mbit/s from each of the others, and they stood still
for 10.5 to 10.7 s in three runs of three. At af5287e the gap was 0.2 s. fb2b2b0 caused this, and no release has it.

**Cause.** It was inferred, and not traced. [The member that had been waited for](woken-open-member-takes-the-vote-and-dies.md) became
the only voter as soon as it was heard, with up to 96 MiB still to replay.

**Fix.** The wait is undone, so the member is evicted before it can fall that far behind. The longest gap was then 0.3 to 0.4 s in three runs.

**Cost.** It [cannot come back](dropped-open-member-cannot-return.md).

**Test.** `tests/lab/simulator/test_nat.py::test_a_lab_takes_all_seats_once_the_hung_open_member_falls_silent` checks the eviction. The gap has no test of its own.
