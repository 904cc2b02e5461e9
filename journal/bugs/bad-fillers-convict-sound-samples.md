# Bad fillers convict sound samples

Subject: Training. Rank 1. Fixed.

**Found by** an independent test, by a model.

**How it showed.** A program had only full batches of 64, and one sample in a hundred gave a gradient that was not finite. Of 13 samples that were given up, 3 were sound.

**Cause.** A [trial](../trials.md) gave up a sole suspect after two failures among different fillers. With 63 fillers, each set had a bad one about half of the time.

**Fix.** A suspect waits until its last fillers have been trained on without it, in any batches. If they fail too, the suspect is tried among others. More proofs would only have moved the share of bad samples at which it goes wrong.

At first a trial with one filler still went by two failures, which two bad fillers in a row could cause. That exception is gone. A batch of its own for the fillers needed a further unused sample, and left 10 of 13 bad samples proven at an epoch's end in place of 12. Now they go back among the spare samples, and may fill other trials first, which proves 11.

**Cost.** A verdict comes one batch later, and one with no sample left to pair its filler stays owed.

**Test.** `tests/data/test_trials.py::test_the_many_fillers_of_a_full_batch_convict_no_sound_sample` and `test_two_bad_fillers_in_a_row_convict_no_sound_sample`
