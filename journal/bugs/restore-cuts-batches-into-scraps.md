# A new batch size came late, or left batches of one sample

Subject: Training. Rank 3. Fixed.

**Found by** an independent test, by a model.

**How it showed.** After a restore from batches of 64 to 128, 183 of the first 251 still had 64 samples. With 21, each leased batch left one of a single sample,
on which BatchNorm raised.

**Cause.** Each old batch was cut by itself.

**Fix.** Neighbors that the same parts lack are joined before they are cut. A last piece of one takes a sample from the piece before, also at the epoch's end.

Under streaming, each worker's last round [cannot be joined](last-round-keeps-its-batch-size.md). It came first, so the new size still applied a round late: 100 of those 251 were short.
Those batches now come singly, one for 32 fresh ones. Any that their epoch has no room for come at its end, as most do in that test's short epoch. Their number is the same.
Among 160 simulated workers that go from 64 to 128, none of the first round's 16,000 batches is short, where 15,155 were.

**Cost.** The short batches stay in the replicated state for 32 to 64 rounds in place of one. With 160 workers that is 2 to 5 MB in place of 0.1 to 0.4, and describing the sampler's state takes 25 to 66 ms in place of 1 to 2.
Only a restore with a new batch size and no drain pays that.

**Test.** `tests/data/test_new_settings.py::test_a_new_size_applies_to_the_leased_batches_and_leaves_none_of_one` and `test_a_new_size_applies_at_once_and_the_last_rounds_batches_come_singly`.
