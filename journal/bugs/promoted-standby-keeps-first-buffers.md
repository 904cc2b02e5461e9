# A promoted standby trained on with the seeded state of the day it joined

Subject: States. Rank 2. Fixed.

Found by an independent test of the fix before it, by a model. [That fix](standby-describes-stale-buffers.md)
only served the fetched seeded state, on the guess that forward passes soon renew it. A slow moving average
does not, and after `recover` no other copy of it was left.

As `wait` ends, the standby now takes on the fetched seeded state. [The first way of doing
so](promotion-reloads-with-stale-placement.md) was wrong. With PyTorch, `after_load` runs once more then.

Test: `tests/worker/test_reseeding.py::test_a_standby_serves_and_takes_on_a_members_recent_seeded_state`.
