# An outvoted worker that had also fallen behind waited for ever

Subject: States. Rank 3. Fixed.

**Found by** a model's reading of each wait in `worker/life/`, and shown with scripted news. It was not seen on real processes.

**Cause.** When no member holds the state, an outvoted worker waits for the news that one does. It first dropped its unread news. If those said that it had lost track of the run, no more were to come.

**Fix.** Such a worker does not wait. It tries to pull, again and again, as any repair does.

**Test.** `tests/worker/test_lost_track.py`
