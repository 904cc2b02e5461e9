# After a hang and a short cut, a hidden member evicted everybody and locked out the open ones

Subject: Group. Rank 3. Fixed.

**Found by** an independent test of the fixes to the group, by a model. Two members were open, and three in two labs were hidden. One
open member's trainer hung, and it and a hidden voter were cut off from the rest for 3 s. That voter evicted everybody. One lab trained
on, and the others repeated "no juror vouched". There was one history. bd4d5ae does the same.

**Cause.** The two that are cut off are a majority of the three voters. The hung one resigns, and every other member is a suspect, so
`voters.choose` leaves the hidden one the only vote. It then evicts those that it cannot hear, and
[a dropped worker has to dial a juror](dropped-open-member-cannot-return.md). In the simulator it took a cut that began 4.25 to 5.25 s
into the hang, so that the resignation fell within it.

**Fix.** The hung member was let go because another open one seemed to be left. A suspect no longer counts as that. So the hung one
stays, and the others come back through it once its trainer wakes.

**Cost.** A hung open member is dropped later while every other open one is a suspect.

**Test.** `tests/lab/simulator/test_nat.py::test_two_open_members_come_back_after_a_hang_and_a_short_cut`
