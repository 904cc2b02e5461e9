# With room for eight, one of several simultaneous saves can fail for lack of room

Subject: Operators. Rank 3. Open.

**Found by** an independent test of the fixes, by a model.

**How it shows.** Four workers saved at once, mostly beside a pull. In 9 of 205 rounds one `save` raised, although earlier files could
have made way. `FILE` and a confirmed file always stayed. With an ample disk none of 102 rounds failed. bd4d5ae fails as often.

**Likely cause,** by reading only. A writer's first try to reserve is outside the turn, so it can take the room that another has just
freed. That one stops, having freed its size in vain, and tries again only if it still sees the other's draft take room.

**Tried.** Nothing was built. To reserve only in the turn is the likeliest way, but every save would then wait 10 s more for a writer
that hangs, while a notice runs out.

**Test.** `tests/worker/test_checkpoint_writers.py::test_a_save_outlasts_a_writer_that_briefly_takes_the_room_it_has_freed` plays
the likely cause.
