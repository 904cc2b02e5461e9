# A trainer that the holders could not dial ignored `founder_wait_s`

Subject: Operators. Rank 3. Fixed.

**Found by** a model's review of the design.

**How it shows.** After a handover it logs that the holders cannot dial it, and never gives up.

**Cause.** Its own offers counted as a nominee's work, which may take any time.

**Fix.** The wait begins again only when a holder names a nominee.

**Test.** `tests/start/test_carried.py::test_a_trainer_that_no_holder_can_dial_gives_up`
