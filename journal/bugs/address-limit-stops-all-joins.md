# Under a limit on addresses, a group trained and nobody could join

Subject: States. Rank 3. Fixed.

Found by an independent test of joins, by a model. With `ulimit -v` at three times the state, the founder told
every joiner that it could not read its state.

A pool maps addresses for twice the state from the start, though it uses a twelfth. It now maps at most half
of the addresses that the limit leaves. Halving after each failure lost, since the first size that fits may
leave the trainer nothing. Under such a limit a whole pull may need more donors.

Test: `tests/transfer/test_address_limit.py`.
