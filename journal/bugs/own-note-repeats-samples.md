# A program's own note could put its batch back

Subject: Training. Rank 1. Fixed.

**Found by.** An independent test of the `Sampler`, by a model.

**How it showed.** A program sent its number of tokens as `note`. Whenever the low byte was 186, its batch was trained
on again and again.

**Cause.** The sampler's notes were marked by one byte.

**Fix.** The mark has six bytes, and is found anywhere in the note.

**Cost.** Five bytes more for each batch that is put back.

**Test.** `tests/data/test_quarantine.py::test_no_number_in_the_programs_own_note_puts_a_batch_back`
