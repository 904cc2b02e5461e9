# A new batch size came late, or left batches of one sample

Subject: Training. Rank 3. Fixed.

**Found by** an independent test, by a model.

**How it showed.** After a restore from batches of 64 to 128, 183 of the first 251 still had 64 samples. With 21, each leased batch left one of a single sample,
on which BatchNorm raised.

**Cause.** Each old batch was cut by itself.

**Fix.** Neighbors that the same parts lack are joined before they are cut. A last piece of one takes a sample from the piece before, also at the epoch's end.

**What must stay.** A batch has one gradient, so two batches that different parts lack cannot be joined without counting a sample twice or never. Under
streaming, each worker's last round therefore stays in short batches: 100 of those 251. A drained handover leaves none.

**Test.** `tests/data/test_new_settings.py::test_a_new_size_applies_to_the_leased_batches_and_leaves_none_of_one`.
