# Seeded state that another thread set during `wait` was overwritten at the promotion

Subject: States. Rank 2. Fixed.

Found by an independent test of [the fix that caused it](promotion-beside-an-average-keeps-first-buffers.md),
by a model. The thread that calls `promote` first gave the standby a seed of its own, and `wait` returned with
a member's. The release before kept it, since it never loaded a member's seeded state.

**Cause.** The standby looked for the program's own values only before its first `apply`.

**First mended so.** It compared its seeded state before and after every `apply`, and at the promotion. A change outside `apply` is the
program's.

A thread that sets a seed and then calls `promote` may do both while `apply` runs. So if `promote` is called during the first `apply` that has ever changed
seeded state, that change is the program's too. At worst a single reset falls into just that `apply`, and the standby keeps its own values, as it did at 028297a.
An independent test of that change, by a model, showed this 2 times of 2, with SIGUSR1 during the reset: a running mean was 0 where a member's was 35. The rule was
kept, since the bug that it mends is no milder.

**That left.** A write during an `apply` with no promotion in it, or beside an `apply` that has changed seeded state before. A write by another thread while `apply` runs leaves the same bytes as one by `apply`. Taking a change in just one `apply`
of several for a thread's was tried. An independent test showed that a reset, or a copy of the model's buffers, changes a standby's seeded state exactly once. Such
standbys were then promoted with their first buffers, so that rule was removed.

**Fix.** Those rules are gone. Only a change before `wait` is kept, and a later seed goes in [a function that `promote` is given](../promotion-seeds.md).

Tests, in `tests/worker/test_reseeding.py`: `test_a_seed_that_another_thread_sets_while_apply_runs_is_kept`, `test_a_standby_that_is_promoted_during_a_reset_takes_a_members_seeded_state` and
`test_only_a_change_before_the_wait_is_the_programs`.
