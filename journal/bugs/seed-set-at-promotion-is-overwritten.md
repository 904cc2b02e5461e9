# Seeded state that another thread sets during `wait` is overwritten at the promotion

Subject: States. Rank 2. Open.

Found by an independent test of [the fix that caused it](promotion-beside-an-average-keeps-first-buffers.md),
by a model. The thread that calls `promote` first gave the standby a seed of its own, and `wait` returned with
a member's. The release before kept it, since it never loaded a member's seeded state.

The standby looks for the program's own values only before its first `apply`. Looking at the promotion instead
takes `apply`'s changes for the program's, which is the commoner case. Comparing around every `apply` would
tell them apart, at the cost of two descriptions in each step, and was not built. Setting the value after
`wait` has returned is safe.

Test:
`tests/worker/test_reseeding.py::test_a_standby_serves_and_takes_on_a_members_recent_seeded_state[during]`.
