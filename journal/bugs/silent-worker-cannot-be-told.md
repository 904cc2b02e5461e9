# A lost worker that nobody can reach still accepts a revoked name

Subject: Operators. Rank 2. Closed: [the guarantees](../../docs/guarantees.md#what-no-design-can-promise) state it.

**Found by** an independent test, by a model.

**How it shows.** A worker is paused for long enough to be dropped, and a name is revoked meanwhile. If it wakes where only the revoked worker reaches it, that one can pull its copy. The copy is from before the revocation, when that name was still allowed to read it.

**Why no fix is possible.** Take two runs that are the same until the worker is cut off. In one, a name is then revoked. In the other, every other worker dies, and that name comes for the last copy. The worker sees the same bytes in both, and must serve in the second. The command likewise sees the same silence from a paused machine as from a preempted one. If it failed for each, it would never succeed in a run that loses 40 machines a day.

**What is done.** `revoke` [tells or names](revoke-misses-a-silent-standby.md) each such worker, and fails for one whose address it is given. Revocations go ahead of every message on a link, so the worker enforces the list before it gets any later step.

**Test.** `tests/ops/test_revoking.py::test_revoke_names_a_paused_standby_that_the_group_has_forgotten`
