# A promoted standby trained on with the seeded state of the day it joined

Subject: States. Rank 2. Fixed.

Found by an independent test of the fix before it, by a model. [That fix](standby-describes-stale-buffers.md)
only served the fetched seeded state, on the guess that forward passes soon renew it. A slow moving average
does not, and after `recover` no other copy of it was left.

As `wait` ends, the standby now loads its own description with the fetched seeded state. No tensor is written.
It costs one `load` and `finish` at the promotion.

Test: `tests/worker/test_reseeding.py`.
