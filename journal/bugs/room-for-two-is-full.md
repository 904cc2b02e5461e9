# With room for two checkpoints, an unconfirmed state cannot follow an unconfirmed `FILE`

Subject: Operators. Rank 2. Open.

**Found by** a model, as what [the fix for pulls](one-save-stops-all-checkpoints.md) leaves.

**How it shows.** The disk holds a `FILE` that one worker saved, and the last file that several vouched for. A further
`save` fails for lack of room until a pull has succeeded. So does a pull that one worker vouches for, or that has too
little memory.

**Why no fix is possible.** Three different states must exist at once, in room for two: `FILE` until its successor is on
the disk, the last confirmed one until another is in hand, and the new one. Any rule loses one of the first two to a kill,
or to a flipped bit. The writer refuses by name and deletes nothing.

**Test.** `tests/worker/test_checkpoint_writers.py::test_a_pull_follows_a_save_on_a_disk_with_room_for_two`
