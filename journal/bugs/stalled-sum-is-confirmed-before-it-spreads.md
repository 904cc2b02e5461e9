# After a stall, a sum in stripes is confirmed before two thirds of the members hold it

Subject: Group. Rank 2. Open.

**Found by** a review of the next design of the sums, by a model, and then played in the simulator. It was not tried on real processes.

**How it shows.** The streams to two of five members fail, and their links are so slow that a copy of the update takes 16 s. After about 9 s the step is confirmed without them, and they are not named.
The other three then leave, and are killed 10 s later. The two say `majority`, and are one step behind what was confirmed. A real leaver would have written that step to a rescue file.
With fast links the two get their copies, and an update that goes whole along the trees loses nothing in the same story.

**Cause.** Voters do not wait for a sum in stripes to spread, since the leader proposes it only once two thirds of the members hold it. But once a sum has stalled, `SumCoordinator.collect` proposes
any total that the leader holds, and `_escalate` may leave out every other member.

**How it relates to the guarantees.** They say that steps which [reached no survivor](unawaited-heir-lacks-the-last-steps.md) are lost if only slow members stay. But that rests on the group going
without at most a third of its members, and naming them. Here it does neither.

**A fix is built, and not yet released.** Commit 770c6207 has it. If over a third of the members lack the total, the record says so, and voters treat it as they do a whole update: they accept it once it has reached every member that is heard and does not rest.
Such a step waits for the copies, which took 25 to 57 s in all on those links. If over a third are heard and can receive no update at all, no step is confirmed.

Its new test has 12 cases, of which 8 fail without it. It passed the simulator's and the group's tests, 300 fresh seeds with stripes, and five files of `tests/faults`: members, networks, uplinks, streaming and preemption.
The whole suite was not run on it, and this story was not played on real processes.

**Test.** `tests/known/test_sums.py::test_a_step_after_a_stall_outlives_the_members_that_confirmed_it`
