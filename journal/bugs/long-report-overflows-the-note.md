# Many unreadable samples overflowed a streaming worker's note

Subject: Training. Rank 3. Fixed.

**Found by** an independent test, by a model.

**How it showed.** With 16 syncs in a step, two batches with 120 and 250 unreadable samples ended the worker: its note had 4,174 bytes, of 4,096.

**Cause.** The report and the syncs' entries each had a bound, and their sum was too large.

**Fix.** A streaming report has room for the longest note of one batch, and stops before a batch that does not fit. The rest goes with the next step.

**Test.** `tests/data/test_new_settings.py::test_the_longest_header_fits_a_note_and_the_rest_is_reported_later`.
