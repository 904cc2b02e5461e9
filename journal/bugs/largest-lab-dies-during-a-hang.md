# Losing the largest hidden lab while the only open member hangs stops the run

Subject: Group. Rank 1. Closed: [the guarantees](../../docs/guarantees.md#what-no-design-can-promise) state it.

**Found as** the cost of [giving that lab the votes](small-lab-takes-the-votes-during-a-hang.md). One member is open, and labs of two
and four are hidden. The open one's trainer hangs for 25 s, and the lab of four dies 10 s into that. No step follows, even after the hang.

**Cause.** During the hang, two of the three voters are from the largest lab, so that the run outlives the hung member's death.

**Tried.** Leaving the open member the only vote [stops the run at its death](hung-open-member-keeps-the-only-vote.md). One voter from
each lab lost on paper: they would have no link once the open member was killed.

**No rule survives both.** To that lab, the open member's death looks just like a cut between them. To the open member, so does the
lab's death. If each went on after the other's death, both would go on after the cut, with two histories. So one of the two deaths must
stop the run. A hang is often followed by a kill, and 028297a makes the same choice: it stops in this case too, in each of the
[simulated layouts](spare-voters-span-two-labs.md) that has a largest lab.
`tests/lab/simulator/test_limits.py` plays the cut: the lab trains on, while the open member hears as little of it as after its death.

**Test.** `tests/lab/simulator/test_safe_stops.py::test_the_largest_labs_death_while_the_only_open_member_hangs_needs_a_recovery`
