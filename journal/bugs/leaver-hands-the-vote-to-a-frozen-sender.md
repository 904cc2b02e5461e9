# A leaver can give the only vote to a frozen worker whose bytes are still arriving

Subject: Group. Rank 1. Open.

**Found by.** An independent test of the fixes to the group, by a model.

**How it showed.** A worker froze with a gradient in its socket's buffer, on an uplink of 1 to 8 Mbit/s. The proposer
left, and the run stopped beside a live member until `recover`. 028297a does the same.

**Cause.** [The fix for a slow gradient](leave-behind-a-slow-gradient-ends-run.md) takes bytes that arrive 0.7 s after
the roll call for an answer. A host goes on sending what a frozen process had written.

**Tried.** 374fbd5 counted only answers, and passed over a member that was 0.7 s overdue. It was taken back, for two
things that a second independent test found. Healthy members with gradients in transit lost their seats, so a leave left
one voter among four members, and one death then stopped the run in 4 of 10 tries. And if the live member's gradient was
slow too, the frozen one was still seated.

Next to try: being overdue only orders the candidates, and never lowers the number of seats. While payloads move and no
chosen set has answered, keep the old voters and the same call.

**Test.**
`tests/simulator/test_last_step.py::test_a_member_whose_last_bytes_are_still_arriving_is_not_made_the_only_voter`
