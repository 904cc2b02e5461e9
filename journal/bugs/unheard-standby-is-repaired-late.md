# A standby that cannot reach the proposer keeps a flipped bit for a minute

Subject: States. Rank 2. Fixed.

**Found by** the author of the fix for [unheard-standby-keeps-a-flip](unheard-standby-keeps-a-flip.md), a model. It is what that fix leaves.

**How it showed.** The repair comes after 60 s and ten steps, where the manual promises 30 s. If every member dies before it has ended, `pull` saves the flipped copy, on one witness.

**Cause.** A dispute travels in heartbeats, and the proposer gets none from this standby. The standby cannot tell that from an audit that is waiting, which may take 60 s.

**Tried.** Only the limit on the wait, which ended the standby's silence. A full fix passes the dispute and the audit's answers through the member that feeds the standby. That changes the protocol, and was not built.

**Fix.** A standby with a small or guarded state finds the flip itself, and needs no audit to hear it ([logged roots](../logged-roots.md)). With a large one it waits 10 s and ten steps, if two members have computed the root that it differs from. Its old state is kept as in any repair.

**Test.** `tests/lab/simulator/test_self_check.py::test_a_standby_that_cannot_reach_the_proposer_is_repaired_within_30_s`
