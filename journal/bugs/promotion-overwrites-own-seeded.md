# A promotion overwrote what a standby's program had put in its seeded state

Subject: States. Rank 4. Fixed.

Found by an independent test of the fix that caused it, by a model. It was never released. A program gave
itself a seed of its own after `standby` returned, and had a juror's after `wait`.

A standby now notes what it loaded, and takes on a member's seeded state only if its own is still that.
Merging leaf by leaf would also renew the rest of such a state, and needs each state's own encoding. It was
[built later](own-seed-keeps-all-old-buffers.md), entry by entry.

Test: `tests/worker/test_reseeding.py::test_a_standby_serves_and_takes_on_a_members_recent_seeded_state`.
