# Going back lost to a handover if it took long against `founder_wait_s`

Subject: Operators. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it shows.** A closed job has been handed over, and the operator chooses an earlier file on one machine. If its restore outlasts `founder_wait_s` (600 s by default), the others are restarted and go on from the handover. So they do if it starts within `--wait`, but after half of `founder_wait_s`. It then warns, and joins the state that was given up.

**Cause.** `_announce` stops after `founder_wait_s`, although its machine is still about to found. `Election.settle` cuts `--wait` to half of `founder_wait_s`.

**Fix.** The machine announces itself until its start is over. The founder's `founder_wait_s` counts from the end of `--wait`, and from the last announcement.

**Cost.** A program that calls `should_found`, and then stays alive without starting a worker, holds the handover's founder up. That one logs whom it waits for.

**Test.** The first two tests of `tests/start/test_going_back.py`
