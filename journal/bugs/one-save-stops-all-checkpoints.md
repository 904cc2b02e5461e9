# With room for two checkpoints, one `worker.save` ends all saving

Subject: Operators. Rank 2. Open.

**Found by.** An independent test of the fixes, by a model.

**How it showed.** After one worker had saved to the timer's file, every `pull` and `save` failed with "No space left on device", until a
person deleted a file.

**Cause.** The save makes `FILE` one that a single worker vouched for, and the last that several vouched for goes beside it. Both are
spared, and only a new confirmed file, for which there is no room, would free either.

**Tried.** Nothing was built. The room has to be made before the pull is known to succeed, so it would cost either the newest step or the
only confirmed one. To write over the unconfirmed file, for a live run that has passed it, is the likeliest way.

**Test.** `tests/worker/test_checkpoint_writers.py::test_a_pull_follows_a_save_on_a_disk_with_room_for_two`
