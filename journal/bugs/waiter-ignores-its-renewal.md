# A waiting machine ignored its renewed certificate

Subject: Operators. Rank 3. Fixed.

**Found by** an independent test, by a model.

**How it showed.** `should_restore` and `wait` went on showing the old certificate, and after its end they waited for ever.

**Cause.** Each user of a listener had to remember to watch the folder, and three did not.

**Fix.** Every listener keeps its credentials current by itself, and a process with no listener looks before each dial.

**Cost.** A dial without a listener reads one small file.

**Test.** `tests/ops/test_listeners.py::test_every_listener_takes_up_a_renewal_and_a_revocation`
