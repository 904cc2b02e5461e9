# With long steps, members that had joined long ago had no vote

Subject: Group. Rank 3. Fixed.

**Found by** an independent test, by a model, on real processes.

**How it showed.** With steps of 10 s, a founder and two joiners still had one voter 30 s after the joins, also if the joiners were stable. The founder's death then stopped the run until `recover`.

**Cause.** A member could vote only after four steps with a rank, however long those took. [Standbys](stable-members-wait-for-a-step-to-vote.md) had been excepted already.

**Fix.** A member may also vote once the leader has known it for 4 s, if it is heard and does not lag.

**Cost.** With long steps, joiners may vote before their first one. If two of them are killed in it beside a lone founder, the run stops, as it does for any two of three voters.

**Test.** `tests/lab/simulator/test_seats.py::test_joiners_vote_within_seconds_however_long_the_steps_take`.
