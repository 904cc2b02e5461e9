# A large state's wrong gradients count until its spot comes

Subject: States. Rank 1. Open.

Found by a review of the project's own record, by a model. A state that takes over 2% of a step to hash is
checked a spot at a time. Until a flipped bit's spot comes, that member's gradients count if they stay within
8 times the usual peak.

Only a hash of every byte after each gradient would prevent it, and a hash beside the gradient misses a bit
that flips after it. That adds a whole hash to every step of the jobs that this project is for. Holding
updates back until a turn has cleared them needs a way to undo `apply`. Neither was built. All members apply
the same updates, so they stay alike.

Test: `tests/known/test_witness.py::test_no_gradient_from_a_large_states_flipped_bit_counts`.
