# A lab could fill the list of revocations, and so escape its own

Subject: Operators. Rank 2. Fixed.

**Found by** a reading of the code, by a model.

**How it showed.** With 10,000 entries that a lab had signed for its own names, every later revocation was refused.

**Cause.** The labs and the run's authority shared one limit.

**Fix.** They are counted apart.

**Cost.** None.

**Test.** `tests/net/test_revocations.py::test_a_lab_that_fills_the_list_can_still_be_revoked`
