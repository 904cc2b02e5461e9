# With steps of over two minutes, a member on a slow link had every gradient thrown away

Subject: Group. Rank 4. Fixed.

Found by an independent test of long rounds, by a model. A member that suddenly slows is left out of one sum,
and is waited for after that. It was remembered for 120 s, so with longer rounds it was new to the proposer
each time.

It is now remembered for 16 sums as well. The first fix counted steps, and the finder's program still failed:
DiLoCo takes over a hundred steps with no gradient in such a round.

Test:
`tests/lab/simulator/test_striped_sums.py::test_a_slow_member_is_named_and_remembered_however_long_a_step_takes`.
