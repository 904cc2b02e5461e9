# Slow weights that the first step makes, and that no trial sees at work, follow no sync

Subject: Training. Rank 2. Fixed.

**Found by** an independent test of the fixes to training, by a model. 028297a moved no slow weights at all.

**How it shows.** An optimizer makes slow weights in its first step. It pulls back to them only when the program calls a method, or after over 256 steps by a period that is no whole number among its attributes and groups. That pull then undoes part of the syncs since.

**Cause.** To a trial they are the same as a reference whose pull has yet to begin: neither changes, and neither is read.

**Tried.** Taking all such state for slow weights [moved references](late-reference-moves-with-the-model.md), from 1.0 to 1.4, which 028297a did not.

**Fix.** The trials are gone. Each copy of the weights is [declared or refused](../weight-copies.md).

**Test.** `tests/torch/schemes/test_weight_copies.py::test_idle_slow_weights_that_the_first_step_makes_follow_each_sync`.
