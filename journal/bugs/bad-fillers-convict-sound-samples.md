# Bad fillers convict sound samples

Subject: Training. Rank 1. Fixed.

**Found by** an independent test, by a model.

**How it showed.** A program had only full batches of 64, and one sample in a hundred gave a gradient that was not finite. Of 13 samples that were given up, 3 were sound.

**Cause.** A [trial](../trials.md) gave up a sole suspect after two failures among different fillers. With 63 fillers, each set had a bad one about half of the time.

**Fix.** Where a suspect has several fillers, it waits until a batch that has those fillers without it has been trained on. If that batch fails too, the suspect is tried among others. More proofs would only have moved the share of bad samples at which it goes wrong. A trial with one filler still goes by two failures.

**Test.** `tests/data/test_trials.py::test_the_many_fillers_of_a_full_batch_convict_no_sound_sample`
