# A join returns one donor's flipped bit although a second juror came within reach in time

Subject: States. Rank 2. Fixed.

**Found by** a run of fresh seeds, by a model. Seed 910006798 fails, at 01f64e6 too.

**How it shows.** The only open member has died, and the run is stopped. A joiner can dial just one juror, whose bit has flipped. It asks three others through that one, a second
apart. Two are gone, and the third is behind another NAT until an operator opens its port, just after the question. The join returns the flipped state. As with any copy on one word, its
gradients count only once an audit has compared it.

**Cause.** Each juror is asked once, and the wait ends after 3 s, since this copy may have become the last.

| tried | what happened |
| --- | --- |
| The donor passes over the jurors that it does not trust. | The seed still fails. |
| The joiner repeats its earlier questions with each new one. | The seed's joiner hears the right root. But each question has the juror hash its whole state anew, so one that needs over a second would do so up to three times, in every such join. A way that opens in the last second is still missed. |

Neither was kept. No bounded wait can hear every juror that returns, and an unbounded one would strand the last copy.

Seed 930003331 ends the same way by another road. The donor has no link to the right juror, which has dialled the joiner. The joiner still sends every question through the donor.
That seed passes if the later questions go to another member that the joiner hears. 910006798 does not.

**Fix.** A guarded state needs no second juror, since a joiner checks it against the [logged roots](../logged-roots.md). For any other, the joiner asks once more if it has heard during its wait that the group goes on. A juror that returns after that is still missed, and the first audit then finds the copy.

**Test.** `tests/lab/simulator/test_self_check.py::test_a_second_proven_member_that_comes_within_reach_during_the_wait_is_asked`
