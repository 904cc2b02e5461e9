# A leaver could give the only vote to a frozen worker whose bytes were still arriving

Subject: Group. Rank 1. Fixed.

**Found by** an independent test of the fixes to the group, by a model.

**How it showed.** A worker froze with a gradient in its socket's buffer, on an uplink of 1 to 8 Mbit/s. The proposer
left, and the run stopped beside a live member until `recover`. 028297a does the same.

**Cause.** [The fix for a slow gradient](leave-behind-a-slow-gradient-ends-run.md) took bytes that arrive 0.7 s after
the roll call for an answer. A host goes on sending what a frozen process had written.

**Fix.** Only an answer counts. While one is overdue from a member that is still heard, the old voters stay, the call
goes on, and the proposer's beats ask leaving voters to wait. That ends when the member answers or falls silent. An
overdue member yields a seat to another candidate, but the number of seats does not depend on it. The last member gets
the run unasked, since there is no choice.

Of 500 simulated groups of 2 to 7, with random slow links, leavers and a frozen member, 6 stopped for good before, and
none after.

**What lost.** 374fbd5 treated the overdue as suspects. Healthy members with gradients in transit lost their seats, so a
leave left one voter among four, and one death then stopped the run in 4 of 10 tries. If all were overdue it seated any
of them, the frozen one included.

**Cost.** If most of the possible next voters are behind a payload, a voter's leave or eviction waited until that had
crossed, [until they were also knocked at](leavers-outstay-their-notice.md). Sums of 5 MB and more have streams of their own, and delay no answer.

**Tests.** `tests/lab/simulator/test_last_step.py::test_a_member_whose_last_bytes_are_still_arriving_is_not_made_the_only_voter`
and the three after it.
