# An outvoted worker's state could not be saved after all the others had died

Subject: States. Rank 2. Fixed.

**Found by.** An independent test, by a model.

**How it showed.** A low bit flipped on one of three members, and the other two were killed as its repair began. `pull` and `recover` refused its state, and Ctrl-C ended it with no rescue file.

**Cause.** An outvoted state counted as no state, although it may be the run's last and right but for one bit.

**Fix.** The worker writes it to a rescue file, marked as damaged, when a pull is refused before it has written anything, and when the worker ends in mid-repair. A repair deletes the file.

**Test.** `tests/worker/test_outvoted_last_copy.py`
