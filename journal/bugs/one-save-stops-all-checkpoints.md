# With room for two checkpoints, one `worker.save` ends all saving

Subject: Operators. Rank 2. Fixed.

**Found by.** An independent test of the fixes, by a model.

**How it showed.** After one worker had saved to the timer's file, every `pull` and `save` failed with "No space left on device", until a
person deleted a file.

**Cause.** The save makes `FILE` one that a single worker vouched for, and the last that several vouched for goes beside it. Both are
spared, and only a new confirmed file, for which there is no room, would free either.

| way to make room | verdict |
| --- | --- |
| Write over the unconfirmed `FILE` | If the run dies during the pull, a step that was reported as saved is lost. |
| Delete the confirmed file once the run has answered | If the pull fails, or one worker vouches for it, no confirmed file is left. |
| **Pull into memory, and delete the confirmed file for a better confirmed state in hand** | Chosen. `FILE` is never touched, and the next pull finds room as usual. |

**Cost.** That one pull holds the state in memory, and only if twice as much is free. If it is killed while it copies
that to the disk, only the unconfirmed `FILE` is left. See [what is left](room-for-two-is-full.md).

**Test.** `tests/worker/test_checkpoint_writers.py::test_a_confirmed_state_in_hand_replaces_the_last_confirmed_file`
