# One source's bad sample uses up the tries of another's samples

Subject: Training. Rank 2. Fixed.

**Found by** an independent reading of the code, by a model.

**How it showed.** A batch had failed twice on a corrupt sample of a small source. At its last try a few samples of a large source were away for a moment. Those were skipped after one failure, in the middle of their epoch.

**Cause.** A batch counts its failures whatever their source, and forgot which source's epoch it had waited for.

**Fix.** It remembers that, and a last try that fails on another source waits for that source's epoch too.

**Test.** `tests/data/test_trials.py::test_one_sources_bad_sample_does_not_use_up_the_tries_of_another_sources_samples`
