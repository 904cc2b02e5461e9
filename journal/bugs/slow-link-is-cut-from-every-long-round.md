# With steps of over two minutes, a member on a slow link had every gradient thrown away

Subject: Group. Rank 4. Fixed.

Found by an independent test of long rounds, by a model. A member that suddenly slows is left out of one sum,
and is waited for after that. It was remembered for 120 s, so with longer steps it was new to the proposer
each time.

It is now remembered for 16 steps as well. The finder's program takes over five minutes, and was not run
again.

Test:
`tests/simulator/test_striped_sums.py::test_a_slow_member_is_named_and_remembered_however_long_a_step_takes`.
