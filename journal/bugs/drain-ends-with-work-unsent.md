# A streaming drain could end while a trainer still had work to send

Subject: Training. Rank 2. Fixed.

**Found by** [the seeded stories](../streaming-books.md), in 2 of 1,000.

**How it showed.** A handover reported that all work had been sent, and one part lacked a worker's last steps. Without a sampler those were lost. With one, their batches were dealt again.

**Causes.** There were two.

- A copy that misses its sync goes back to the trainer. From the moment at which the trainer took it back until its next commit, neither side said that any work was pending.
- A worker judged a drain by the headers of the last sync. If an earlier drain had been called off and no sync had come since, those still said that everybody had sent everything.

**Fix.** Work stays pending while it passes back, and only a sync of the present drain can end it.

**Tests.** `test_work_is_pending_while_it_is_on_its_way_back_from_a_missed_sync` and `test_a_drain_that_was_called_off_does_not_end_the_next`, in `tests/outer/test_books.py`.
