# The last open member kept the only vote while its trainer hung, so killing it stopped the run

Subject: Group. Rank 1. Fixed.

**Found by** an independent test of the fixes to the group, by a model. One member was open, and three in one lab were hidden. The open
one's trainer hung, and 12 s later its container was killed, as a watchdog would do. The run needed `recover`, where at 028297a the lab
trained on. [Keeping the open member](busy-open-member-ends-the-run.md) caused this, and no release has it.

**Cause.** Beside a single open member, no hidden one votes.

**Fix.** While that member asks to resign, two hidden members vote beside it. It still leads, so they need no link of their own unless
it dies. Of a pair, the hidden member gets the vote, as in any pair whose voter hangs.

**What lost.** Five layouts were simulated with nine cases each, from no second fault during the hang to two deaths.

| rule | stopped | went on without somebody | whole |
| --- | --- | --- | --- |
| Drop it, as at bd4d5ae | 16 | 27 | 2 |
| Keep it with the only vote | 5 | 4 | 36 |
| Keep it, and share the votes | 6 | 2 | 37 |

The layouts lacked [a small lab beside a large one](small-lab-takes-the-votes-during-a-hang.md). Among them, the last row is worse than the first in two cases: the open member dies between two labs, of which one used to evict the other
and go on. It was chosen over the second since a hang is often followed by a kill, and the hidden
voters' deaths have nothing to do with it. It also has the later half of [another fix](kept-open-member-locks-out-the-paused.md), which mends four cases.

**Cost.** During the hang, the run stops if both hidden voters die, or the hidden member of a pair. If the open member's host is paused
too, a lab [can evict it](dropped-open-member-cannot-return.md). Hidden members with no link between them still need it alive.

**Test.** `tests/lab/simulator/test_nat.py::test_a_lab_goes_on_if_the_only_open_member_hangs_and_is_then_killed`
