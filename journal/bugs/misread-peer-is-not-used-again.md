# A peer that once measured as very slow is not used again

Subject: Views. Rank 4. Open.

**Found by** a test under random pauses, in which a healthy peer gave three shards in 27 s. The joiner fetches from the members instead, so it costs only time and traffic.

**Cause.** By a model's reading, a pause spoils the peer's rate, and a peer that gets no orders is not measured again. Forced pauses did not reproduce it, so the test plants the rate.

**Tried.** Forgetting the rate of a peer that has been passed over for 1 s, then 2, and so on. In eleven simulated joins beside a standby, none gained and five lost, by up to 4 s. It was not kept.

**Test.** `tests/known/test_stories.py::test_a_peer_that_once_measured_as_very_slow_is_used_again`, and on real sockets `tests/known/test_peer_joiners.py`, which fails only now and then.
