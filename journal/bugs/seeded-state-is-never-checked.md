# One donor's ruined seeded state reached joiners

Subject: States. Rank 2. Closed: [the guarantees](../../docs/guarantees.md#what-no-design-can-promise) state it.

Found by a review of the project's own record, by a model. Seeded state differs by worker, so no two copies
can be compared. The PyTorch adapter and `pull` noticed values that are not finite, and a join of a tree did not.

**Mended.** If an array of a tree's seeded state has a NaN, the joiner asks a second member, and takes that one's if it has none. If it has one too, or is over a second in coming,
the first stands, since the NaN may be the program's. A standby likewise ignores a member's that has gained one. Infinity is left alone, as a best loss so far begins with it. It costs a tree with seeded state one more decoding of its description.

At first a whole pull did not wait for a second member whose first answer was still on its way, so a few milliseconds decided whether the joiner took the NaN. It now waits for that one too.

**No fix is possible for finite damage.** A donor whose mean is 3.0 by a flipped bit, and one whose forward pass gave 3.0, send the same bytes, and every other worker holds others anyway.

A seal does not help, since the program writes this state at any time, and a forward pass can change a single bit of it. Damage that comes from a flip in the replicated state [is undone](repair-keeps-ruined-statistics.md).

**Test.** `tests/transfer/test_seeded.py`, and `tests/torch/test_limits.py::test_plain_ddp_checks_neither_the_ranks_data_nor_the_buffers_that_it_hands_out`.
