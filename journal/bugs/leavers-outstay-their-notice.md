# Leavers kept their votes until slow gradients had crossed, so the end of their notice stopped the run

Subject: Group. Rank 1. Fixed.

**Found by** an independent test of the fixes to the group, by a model. Of five members, two had gradients of 4 MB on uplinks of
2 Mbit/s. The other three got SIGTERM, and SIGKILL 6 s later. They still voted then, and the run needed `recover`.
[Taking only an answer for an answer](leaver-hands-the-vote-to-a-frozen-sender.md) caused this, and no release has it.

**Cause.** The answer to the roll call was queued behind the gradient.

**Fix.** The proposer knocks at a member whose answer is overdue. A handshake on a new connection waits behind no payload, and a frozen
process cannot complete one, so it counts as the answer. An heir that cannot be dialled sends its answer on a connection of its own.

**What lost.** Counting bytes as an answer after some seconds would again seat a frozen worker whose buffer takes longer to drain.

**Cost.** A connection every 1.5 s to each overdue member.

**Test.** `tests/lab/simulator/test_last_step.py::test_leavers_hand_over_within_their_notice_although_the_heirs_uplinks_are_full`
