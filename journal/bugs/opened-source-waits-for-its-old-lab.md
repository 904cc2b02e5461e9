# A source that was opened to other labs waited for its old lab for ever

Subject: Training. Rank 3. Fixed.

**Found by** an independent test, by a model.

**How it showed.** A lab left, and a handover took `labs` off its source, or added a lab. The run stood at about 1,130 of 1,200 samples, while `status` showed every source as complete.

**Cause.** Unused batches moved to the source's new stream only if the old lab might no longer read them.

**Fix.** They move whenever they lie in another stream than their source. That is read from the state at every restore, and not from what the restore changes, so a run that is already stuck is freed too.

**Tests.** `tests/data/test_changed_sources.py`
