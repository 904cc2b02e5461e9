# A flipped bit beside a hung senior juror stops steps for longer than 3 s

Subject: States. Rank 3. Open.

Found by a review of the project's own record, by a model. The senior juror and the flipped one could be the
run's program against any number, so the audit waits until the senior is dropped. The simulator shows 8 s, and
real runs showed up to 21 s. Going on without it would let another program's gradients count where they are
now known to be contested. Nothing was changed. One repair of 31 s under a budget, in the same record, was not
traced.

Test: `tests/known/test_witness.py::test_a_flip_beside_a_hung_senior_juror_costs_one_short_gap`.
