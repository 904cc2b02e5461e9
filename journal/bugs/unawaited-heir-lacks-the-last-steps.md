# A survivor that the group had stopped waiting for lacks the last steps

Subject: Group. Rank 2. Limit.

**Found by** a model, while it fixed [the loss of a step beside slow heirs](leavers-killed-before-slow-heirs-hear.md).

**How it shows.** Every member with a sound link leaves, and is killed before the last updates have reached those who stay. Those are only
standbys, members that the sums go without because their links are slow, or members whose links had stood still as if cut. The run goes on from their older step, after `recover`.

**Why no rule helps.** The group promises not to wait for a standby, nor for up to a third of its members if their links are slow, nor for one
that is cut off. So it
confirms steps that they lack. A notice that is shorter than the crossing of those updates cannot bring them over, and the notice is not
known beforehand. The leavers stay for as long as bytes move, so only the kill loses them. A save on SIGTERM keeps those steps.

**Test.** `tests/lab/simulator/test_last_step.py::test_a_kill_loses_what_was_still_queued`
