# With room for eight, one of several simultaneous saves can fail for lack of room

Subject: Operators. Rank 3. Fixed.

**Found by** an independent test of the fixes, by a model.

**How it shows.** Four workers saved at once, mostly beside a pull. In 9 of 205 rounds one `save` raised, although earlier files could
have made way. `FILE` and a confirmed file always stayed. With an ample disk none of 102 rounds failed. bd4d5ae fails as often.

**Cause.** A writer deletes one file, and gives up if that has freed nothing, since a snapshot would cost it them all. But the room
can be missing for only a moment. Another writer may have the file open to read its header, or may take the room itself.

**Fix.** Once it has deleted something, a writer tries to reserve for another second. It deletes no more than before.

| five writers as processes, 4 MB each, on a tmpfs with room for eight | rounds with a failure |
| --- | --- |
| before | 14 of 600 |
| the first guess: reserving in the turn whenever there is room for only one | 5 of 400 |
| trying for another second | 0 of 800 |

**Cost.** A save that fails after deleting in vain says so a second later.

**Test.** `tests/checkpoint/test_writers.py::test_a_save_outlasts_a_writer_that_briefly_takes_the_room_it_has_freed`
