# The two spare voters of a hang could be in two labs of one region

Subject: Group. Rank 1. Fixed.

**Found by** an independent test of the fixes to the group, by a model. One member was open, and hidden labs of one and five had the
same `region`. The open one's trainer hung, and it was killed 10 s later. The run stopped, where at 028297a the large lab went on.

**Cause.** [The spare voters](small-lab-takes-the-votes-during-a-hang.md) were the oldest of the largest region, which was taken for a lab.

**Fix.** While hidden members vote beside the only open one, those of a region knock at each other. Each tells the proposer the first
name that it has reached, and the two seats go to the largest lab so found.

**The rules compared.** Nine layouts were simulated with ten cases each, from no second fault during the hang to a lab's death or cut.

| rule | stopped | went on without somebody | whole |
| --- | --- | --- | --- |
| Drop the hung member, as at 028297a | 30 | 56 | 4 |
| Keep it, and share the votes by region | 17 | 18 | 55 |
| The same by lab, and [waiting before its eviction](dropped-open-member-cannot-return.md), which was undone | 14 | 10 | 66 |
| The same by lab, with no wait | 14 | 33 | 43 |

No case of the last row is worse than in the first, so the rule was mended and not undone. On five real hosts whose switch dropped
the SYNs into each lab, af5287e stopped and this goes on.

**What lost.** Seating every hidden member needs no trial, but a voter that is alone in its lab would then hear no majority, and report a
false stall. That was not built. The first version changed nothing, since a member that is hidden already gets its first knock after 10 s.

**Cost.** A knock for each such pair, repeated every 10 s if it fails. A kill in the first second or two after the seats are shared used to
stop the run too. It now goes on in each of 40 simulated cases: seven layouts, with kills from 0 to 2.5 s after that. [The largest lab's death](largest-lab-dies-during-a-hang.md) still stops it, as at 028297a.

**Test.** `tests/lab/simulator/test_nat.py::test_the_largest_lab_votes_although_it_shares_its_region_with_others`
