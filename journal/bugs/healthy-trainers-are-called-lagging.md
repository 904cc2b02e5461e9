# `status` called healthy trainers lagging

Subject: Views. Rank 4. Fixed.

**Found by** an independent test, by a model. Asked at a holder, it named two of three trainers in look after look, at equal steps.

**Cause.** Trainers stop sending heartbeats to a voter that does not lead. That voter went on judging them by the last one, hundreds of steps old.
A first fix asked whether the trainer was still heard, and failed, since the bytes of the sums went on.

**Fix.** A member's own word counts only while its last heartbeat is recent. Missed steps, rests and silence count as before.

**Test.** `tests/lab/simulator/test_status.py`
