# A streaming drain could end while a trainer still had work to send

Subject: Training. Rank 2. Fixed.

**Found by** [the seeded stories](../streaming-books.md), in 2 of the first 1,000, and in 1 of 10,000 after that.

**How it showed.** A handover reported that all work had been sent, and one part lacked a worker's last steps. Without a sampler those were lost. With one, their batches were dealt again.

**Causes.** There were three.

- A copy that misses its sync goes back to the trainer. From the moment at which the trainer took it back until its next commit, neither side said that any work was pending.
- A worker judged a drain by the headers of the last sync. If an earlier drain had been called off and no sync had come since, those still said that everybody had sent everything.
- It counted those headers against the group's present size. If one worker had missed that sync and another had left since, it seemed to have heard everybody.

**Fix.** Work stays pending while it passes back. Only a sync of the present drain can end it, and that sync's own step says whether everybody was heard.

**Tests.** `test_work_is_pending_while_it_is_on_its_way_back_from_a_missed_sync`, `test_a_drain_that_was_called_off_does_not_end_the_next` and
`test_a_departure_does_not_make_up_for_a_worker_that_a_drain_has_not_heard`, in `tests/outer/test_books.py`.
