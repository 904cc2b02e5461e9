# A leaver gave the only vote to a frozen worker whose bytes were still arriving

Subject: Group. Rank 1. Fixed.

**Found by** an independent test of the fixes to the group, by a model. A worker froze with a
gradient in its socket's buffer, the proposer left, and the run stopped beside a live member.

**Cause.** [The fix for a slow gradient](leave-behind-a-slow-gradient-ends-run.md) took bytes that
arrived 0.7 s after the roll call for an answer. A host goes on sending what a frozen process had
written.

**Fix.** Only an answer counts. One that is overdue is passed over like a suspect, and gets the run
only if nobody else answers. Relying on the leavers to stay until it answers lost: those that
exchange no payload with it would go after 5 s, with their votes.

**Test.**
`tests/simulator/test_last_step.py::test_a_member_whose_last_bytes_are_still_arriving_is_not_made_the_only_voter`,
and the next
