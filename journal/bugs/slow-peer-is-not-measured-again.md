# A peer that was slow for all of its last second is not measured again

Subject: Views. Rank 4. Open.

**Found by** a model's reading of [an earlier fix](misread-peer-is-not-used-again.md), of which it is the remainder. The joiner fetches from the members instead, so it costs only time and traffic.

**Cause.** A peer that gets no orders shows no rate.

**Tried.** Forgetting its rate after a while, which lost time, as that entry says. A probe with duplicate blocks was not built.

**Test.** `tests/known/test_peer_joiners.py`, on real sockets. It fails only now and then, and has not been seen to since that fix, although it ran 80 more times with random delays.
