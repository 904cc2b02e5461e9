# An error in `editing` that every rank caught could end the worker

Subject: Training. Rank 3. Fixed.

**Found by** an independent test, by a model.

**How it showed.** Rank 0 left the block first, and its sync thread found a slower rank's trial values in the state.

**Cause.** After an error the ranks do not meet at the end of the block, since one of them may be in a collective.

**Fix.** Rank 0 then puts its own values back, but stays in the block until the ranks' next call, or until it closes.

**Tests.** `tests/torch/test_editing.py::test_after_an_error_rank_0_stays_in_the_block_until_all_have_left_it`
