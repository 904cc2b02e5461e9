# `doctor` said that a join of 0.4 s would never catch up

Subject: Views. Rank 2. Fixed.

**Found by** an independent test, by a model. The state had 400 kB, and so had each update.

**Cause.** The rate of so short a sample is mostly the time to connect. That time also counted
towards calling a sample steady.

**Fix.** A sample is steady by the time from its first bytes to its last. If none is, `doctor` gives
no verdict that rests on the rate, and says so.

**Test.**
`tests/ops/test_diagnosis.py::test_the_time_to_connect_is_not_taken_for_links_that_cannot_carry_the_updates`
