# A run whose last data belongs to a lab with only held workers waits, and does not say why

Subject: Training. Rank 3. Open.

**Found by** a test on real processes, by a model.

**How it shows.** Every worker of the lab that owns a source makes outsized offers, and is held back. Once the other sources are used up, the syncs are empty. On real processes, 100 s of those skipped 12 of the lab's 300 samples. In the test, none is skipped.
The log names the workers when they are first held, but nothing says that the run waits for their lab. Start a sound worker in that lab, or drop the source at a handover.

**Cause.** Waiting is the rule, as when every trainer of a plain run is held. But `outer/progress.py` takes the other labs' idle workers for trainers at work, so it reports no stall. And `data/dealing.py` counts held workers as readers, so `status` does not list the source under "no reader for".

**Left to try.** Count the readers that are not held in each stream's `Tally`, and report that number. The count that the balance uses must stay, since a held worker needs batches to clear itself with.

**Test.** `tests/known/test_mixed_runs.py::test_a_source_whose_readers_are_all_held_back_is_reported_as_unread`
