# `doctor` predicted 7.8 s for a join of 41 s

Subject: Views. Rank 2. Fixed.

**Found by** a model's reading of the project's own record. The members had send buffers of 32 KB,
at 80 ms.

**Cause.** The state has many streams from each donor, and small updates have one. `doctor` gave
them the state's rate.

**Fix.** Where the buffers may not carry the updates, it names them, gives the `sysctl` line, and
predicts no time for the join.

**What failed.** Predicting from the buffer over the round trip. In one run on a busy machine that
gave "never" and steps of 3.51 s, for a join of 63 s and steps of 0.77 s.

**Test.**
`tests/ops/test_diagnosis.py::test_small_buffers_that_let_the_state_through_and_not_the_updates_are_named`
