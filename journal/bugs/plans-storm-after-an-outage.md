# After an outage, a member that was still away had the sum begun again ten times a second

Subject: Group. Rank 4. Fixed.

**Found by** an independent test, by a model, on real processes, in code that was never released.

**How it showed.** One step had up to 74 plans, and no sync came for 8 s.

**Cause.** While streams may back off, the leader planned anew for any member whose streams it doubted. A plan renews only its receivers' streams, so the doubt about any other never ended.

**Fix.** Only a receiver's streams call for a plan. The step then had at most four plans, and took 1 s. It costs nothing.

**Test.** `tests/lab/simulator/test_short_stops.py::test_one_that_stays_away_after_an_outage_does_not_have_the_sum_begun_again_and_again`
