# A join was refused while the member that had to vouch for it was only busy

Subject: States. Rank 3. Fixed.

**Found by** a model, which put back a test that had set a private field to say that the trainer was idle. The second case was a lead of an independent test, by a model.

**How it showed.** `join` raised `JoinRefused` after 10 to 30 s, although the group went on soon after. No copy was wrong.

- A bit had flipped in the only proven member of a streaming run, whose repair waits for its trainer's next commit. With random delays, 4 of 20 joins failed.
- The last members had left the run to a worker whose trainer hung, and were started again.
- The only member's state had changed, and the step was waiting for a dropped worker that might hold the right one.

**Cause.** A joiner gave up after a fixed time, whether the member that it needed was dead or had just answered it.

**Fix.** If too few can vouch, and a proven member answers that it is being repaired, is in doubt or is behind, the joiner says so and tries for up to ten minutes. It no longer asks again for a step whose updates are gone. `pull` makes three tries.

**Not taken.** A joiner already accepts any copy whose root is in the log. But the root of the present step is not logged until two have computed it, so that does not help here.

**Cost.** A join beside a member that hangs for good fails after ten minutes. While the group waits to learn whether a changed state stands, a waiting joiner now holds it for the full 60 s.

**Tests.** `tests/lab/simulator/test_patient_joiners.py`, and `tests/torch/schemes/test_streaming_joins.py::test_a_bit_that_has_flipped_in_a_donor_does_not_reach_a_joiner`.
