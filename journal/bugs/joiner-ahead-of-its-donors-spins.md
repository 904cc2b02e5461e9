# A joiner that was ahead of all its donors ordered one bundle over and over, and crashed

Subject: States. Rank 3. Fixed.

**Found by** a run of fresh seeds, by a model. At 01f64e6, seed 910000740 ends with an `OverflowError` in a joiner.

**How it showed.** A joiner had step 13 from the only voter, which was then cut off. Its other donors stayed at step 12. It began one bundle again 1,000 times in 2.5 s.

**Cause.** A donor that must first reach the joiner's step looked slow. The others' time was reckoned for step 0, so they looked quick, though they had the same wait. The bundle went
round among them, and two to the power of its tries no longer fitted a float.

**Fix.** The others' time is reckoned for the joiner's step, and the power is bounded.

**The same mistake elsewhere.** A donor's pacer doubled its limit for each 0.15 s since its last look. That overflowed after a pause of 154 s while the limit rose. It is bounded too.

**Cost.** None.

**Tests.** The last two in `tests/transfer/test_planner_silence.py`, and `tests/bulk/test_pacer.py::test_a_donor_that_is_paused_for_minutes_while_its_limit_rises_goes_on`.
