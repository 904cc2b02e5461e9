# A shortage of descriptors that began as a join started ended it

Subject: States. Rank 3. Fixed.

**Found by** a model's reading of [an earlier fix](join-fails-in-a-shortage-of-descriptors.md), which admitted it.

**How it showed.** A sweep began a shortage of 0.3 s at each of 33 points of a start. At 26 the join raised a bare `OSError`, `WorkerClosed`, or a `ConfigError` that blamed the address. A worker that listens on every interface could also advertise its host's name in place of its address.

**Cause.** The start waited once for free descriptors, and then took them for granted.

**Fix.** Each call that opens one waits out a shortage. The port and the choice of an address no longer take a shortage for another fault.

**Cost.** None.

**Tests.** In `tests/worker/test_short_start.py`, `test_and_for_a_shortage_that_begins_within_its_start` and `test_a_shortage_does_not_change_the_advertised_address`.
