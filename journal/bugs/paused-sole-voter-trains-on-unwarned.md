# A paused sole voter trained on beside the recovered run

Subject: Group. Rank 2. Fixed.

**Found by** an independent test of checkpoints and recovery, by a model. It woke after `swarmfill
recover` had moved its partner, and both runs went on with no word of it.

**Cause.** A run that has its majority ignored every call from its successor, and a sole voter
always has one.

**Fix.** A sole voter that hears no other member obeys the call, on the same terms as any survivor:
it is at most two steps ahead. After a pause it decides nothing until a member has answered or a
second has passed, so that the call comes first. A run that is further ahead, or has other live
members, still goes on, since moving it would lose confirmed steps. It logs an error that says so.
That is the [proven limit](two-operators-start-two-runs.md) of a recovery beside live workers.

**Cost.** A sole voter whose partners died during its pause takes up to a second longer to go on.

**Test.**
`tests/lab/simulator/test_strangers.py::test_a_sole_voter_that_was_paused_during_the_recovery_joins_the_new_run`,
and the next
