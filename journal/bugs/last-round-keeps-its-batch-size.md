# After a restore with a new batch size, streaming's last round leaves short batches

Subject: Training. Rank 4. Limit.

**Found by** an independent test, by a model. With batches of 128 in place of 64, 100 are short. They [now come singly](restore-cuts-batches-into-scraps.md), but are no fewer.

**Why it must stay.** A batch has one gradient, so each part gets all of its samples or none. Two samples that different parts lack therefore cannot be finished by one batch: in a part that lacks only one,
the other would count twice, or the first never. Each of the last round's 100 batches lacks another set of parts, and only its own 64 samples lack that set. So training on each sample once more takes 100 short batches.

Filling them up with fresh samples leaves those half carried instead, to be dealt yet again. A drained handover leaves no such batch.

**Test.** `tests/data/test_new_settings.py::test_a_new_size_applies_to_the_leased_batches_and_leaves_none_of_one` bounds their number.
`tests/known/test_training.py` has the expected failure.
