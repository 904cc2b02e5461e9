# A peer that once measured as very slow was not used again

Subject: Views. Rank 4. Fixed.

**Found by** a test under random pauses, in which a healthy peer gave three shards in 27 s. The joiner fetches from the members instead, so it costs only time and traffic.

**Cause.** By a model's reading, a pause spoils the peer's last rate, and a peer that gets no orders is not measured again. A long pause has the rate forgotten, so it takes a short one. Forced pauses did not reproduce it, so the test plants the rate.

**Fix.** An idle peer is taken to have at least its mean rate over its last busy second. One that was slow for all of that second is [still passed over](slow-peer-is-not-measured-again.md) for the rest of the pull.

**Tried first.** Forgetting the rate of a peer that has been passed over for 1 s, then 2, and so on. In eleven simulated joins beside a standby, none gained and five lost, by up to 4 s.

**Test.** `tests/lab/simulator/test_swarm.py::test_a_peer_that_once_measured_as_very_slow_is_used_again`
