# A standby whose `apply` moves a seeded value was promoted with its first buffers

Subject: States. Rank 2. Fixed.

Found by an independent test of [the fix that caused it](promotion-overwrites-own-seeded.md), by a model. An
average of a model with BatchNorm changes seeded buffers in `after_step`. That was taken for a value of the
program's own, so nothing was loaded.

The standby now compares its seeded state with what it loaded before its first `apply` in `wait`, and not at
the promotion. A program that sets any seeded value before `wait` [now keeps just that entry](own-seed-keeps-all-old-buffers.md).

Test: `tests/worker/test_reseeding.py::test_a_standby_serves_and_takes_on_a_members_recent_seeded_state`.
