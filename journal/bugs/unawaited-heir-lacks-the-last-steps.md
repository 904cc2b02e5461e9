# A survivor that the group had stopped waiting for lacks the last steps

Subject: Group. Rank 1. Open.

**Found by** a model, while it fixed [the loss of a step beside slow heirs](leavers-killed-before-slow-heirs-hear.md).

**How it shows.** Every member with a sound link is killed before the last updates have reached those who stay, and none of them leaves a
file behind. Those who stay are only standbys, members that the sums go without because their links are slow, or members that are cut off.
The run stops, and goes on from their older step after `recover`.

**No rule of the group can keep those steps.** The group promises not to wait for a standby, nor for up to a third of its members if their links are slow,
nor for one that is cut off. So it must confirm a step while no byte of it has reached them. At that moment the step exists only on the other
members' machines. If those are all destroyed then, nothing that is left depends on the step. A notice changes this only if the step can get
out within it:

- Over the link. The leavers stay for as long as bytes move.
- To a disk. A leaver [writes a rescue file](leaver-kept-no-file-of-an-unheard-step.md) a second after it closes.

What remains is a notice too short for both, a program that is killed without closing its worker, or a disk that goes with its machine.
Writing each update to disk before it is confirmed would cover the first two, but an update is of use only with the state before it and the
program's `apply`, and the guarantees leave the loss of all copies to checkpoints. That was not built.

**What is left to try.** Streaming's sums need no program to replay. So a sidecar could write to its disk those that no heir holds yet, and `recover` could
apply them to a holder's copy. That needs a new stored format, and has had no attempt. It would not help if the disks go too.

**Test.** `tests/known/test_last_saves.py::test_a_kill_beside_a_slow_standby_loses_no_confirmed_step`, an expected failure.
