# With room for two checkpoints, one `worker.save` ends all saving

Subject: Operators. Rank 2. Closed: [the guarantees](../../docs/guarantees.md#what-no-design-can-promise) state it.

**Found by.** An independent test of the fixes, by a model.

**How it showed.** After one worker had saved to the timer's file, every `pull` and `save` failed with "No space left on device", until a
person deleted a file.

**Cause.** The save makes `FILE` one that a single worker vouched for, and the last that several vouched for goes beside it. Both are
spared, and only a new confirmed file, for which there is no room, would free either.

| way to make room | verdict |
| --- | --- |
| Write over the unconfirmed `FILE` | If the run dies during the pull, a step that was reported as saved is lost. |
| Delete the confirmed file once the run has answered | If the pull fails, or one worker vouches for it, no confirmed file is left. |
| Pull into memory, and delete the confirmed file for a better confirmed state in hand | Built in de96da7, and undone: [a deletion may free nothing](confirmed-file-deleted-in-vain.md). |

**Why it stays.** Three different states must exist at once, in room for two: `FILE` until its successor is on the disk, the last
confirmed one until another is, and the new one. Weights hardly compress, so whatever the way, one of the first two
is no longer whole before the new one's last byte is written, and a power cut at that moment loses it. The writer refuses by name and
deletes nothing.

**The group cannot always confirm `FILE` instead,** which would free the older file. A trial with three workers and steps of 0.1 s counted
the steps whose root two members had vouched for. With a state of 1 MB that was none of 100 at the moment of a save, and all of them later.
With 400 MB it was none of 100, then or later, since members overwrite most steps without hashing them whole. And if one of two workers
dies, and the other trains on and saves, no second machine has ever held that step. So some unconfirmed `FILE` can always arise, and the count above then holds.

**Test.** `tests/checkpoint/test_writers.py::test_a_pull_after_a_save_on_a_disk_with_room_for_two_deletes_nothing`.
