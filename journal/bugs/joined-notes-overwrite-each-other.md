# Concatenated notes blamed only the last sample

Subject: Training. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** `put_back(samples=[3]) + put_back(samples=[9])` blamed only 9, and sound samples were given up.

**Cause.** The decoder kept one entry for each batch.

**Fix.** A batch's entries add up.

**Cost.** None.

**Test.** `tests/data/test_joined_notes.py`
