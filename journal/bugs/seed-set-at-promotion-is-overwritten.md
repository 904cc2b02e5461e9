# Seeded state that another thread set during `wait` was overwritten at the promotion

Subject: States. Rank 2. Fixed.

Found by an independent test of [the fix that caused it](promotion-beside-an-average-keeps-first-buffers.md),
by a model. The thread that calls `promote` first gave the standby a seed of its own, and `wait` returned with
a member's. The release before kept it, since it never loaded a member's seeded state.

**Cause.** The standby looked for the program's own values only before its first `apply`.

**Fix.** It compares its seeded state before and after every `apply`, and at the promotion. A change outside `apply` is the
program's. So is one during a single `apply` of several, since another thread may write at any time. Only a write in the
very moment of an `apply` that keeps changing seeded state cannot be told from that `apply`'s own.

Describing the state twice in each step would walk every tensor, so a state gives its seeded bytes alone.

**Cost.** Two more copies of the seeded state in each step of a standby.

The first test set the value that the standby already had, which nothing can notice. It now sets another.

Tests: `tests/worker/test_reseeding.py::test_a_standby_serves_and_takes_on_a_members_recent_seeded_state[during]`, and the next.
