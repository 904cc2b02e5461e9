# A standby that led crashed just after every trainer had died

Subject: Group. Rank 2. Fixed.

**Found by** the simulator's seed 2300000755, at f6bf6bfa.

**How it showed.** All eight trainers died while a step was being offered. The leader, one of the two stable standbys that held the last copies, ended with `ZeroDivisionError`.

**Cause.** The offer had not got through, so the eviction was decided first, and then the step, from the gradients that had come. The check for slow links divided by the number of members that still had a rank.

**Fix.** It divides by the number of ranks in the round, which an eviction leaves alone. The same mistake for gathered updates is mended too.

**Test.** `tests/lab/simulator/test_last_gradients.py`
