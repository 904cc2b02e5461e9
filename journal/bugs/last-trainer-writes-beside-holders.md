# The last trainer wrote a rescue file beside three live holders

Subject: Operators. Rank 4. Fixed.

**Found by.** An independent test, by a model.

**How it showed.** After a death it said that it was the only member left, and stopped to write the whole state.

**Cause.** The count of members leaves the stable standbys out.

**Fix.** They count as company. The file is written if the holders go too.

**Test.** `tests/worker/keeping/test_rules.py::test_the_last_trainer_needs_no_file_while_a_holder_stays`
