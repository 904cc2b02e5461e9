# Going back loses to a handover if it takes long against `founder_wait_s`

Subject: Operators. Rank 2. Open.

**Found by** an independent test, by a model.

**How it shows.** A closed job has been handed over, and the operator chooses an earlier file on one machine. If its restore outlasts `founder_wait_s` (600 s by default), the others are restarted and go on from the handover. So they do if it starts within `--wait`, but after half of `founder_wait_s`. It then warns, and joins the state that was given up.

**Cause.** `_announce` stops after `founder_wait_s`, although its machine is still about to found. `Election.settle` cuts `--wait` to half of `founder_wait_s`.

**Left to try.** Announce until the start is over, and count `founder_wait_s` from the end of `--wait`.

**Test.** `tests/known/test_slow_going_back_loses_to_the_handover.py`
