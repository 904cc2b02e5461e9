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

**Tried.** Commit a9709077 has prototypes of the only two ways out, in the simulator. In one, the trainer hears of a step only once a standby that is heard has it. In the other, the sidecar keeps
on its disk each record that no standby has, and those are given to the standby after the kill. Records are chained by their hashes, so that works for any program.
A lone trainer took steps of 0.4 s with updates of 4 MB, and was killed after the time in the first column. Each cell has the steps that were confirmed in that time, and then the steps that were lost.

| the standby's link | today | waiting | disk |
| --- | --- | --- | --- |
| sound, 20 s | 50, 1 | 50, 0 | 50, 0 |
| 10 Mbit/s, 5 s | 12, 11 | 2, 0 | 12, 0 |
| 10 Mbit/s, 60 s | 150, 145 | 18, 0 | 150, 145 |
| cut, 20 s | 50, 50 | 49, 48 | 50, 0 |

Waiting lets a slow standby take seven eighths of the training, against the promise that nobody waits for one, and a cut still loses the steps.

The disk failed once the standby had stood aside, since it then follows no log. To cover that, the file must keep every update since that standby's step, with no bound: 600 MB after that minute,
and about 100 MB more each second for a 7B model. No standby has an update when it is confirmed, so every step would wait for a write. With its sync, one of 96 MB took 0.05 to 0.34 s on a busy machine.
It also helps only if the dead machine's disk comes back before the operator recovers, which a spot machine's does not. Neither was kept.

**What avoids it.** Three stable holders vote, so two of them have each step before it is confirmed. A sampler deals the lost steps' batches again.

**Test.** `tests/known/test_last_saves.py::test_a_kill_beside_a_slow_standby_loses_no_confirmed_step`, an expected failure.
