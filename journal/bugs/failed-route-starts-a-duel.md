# A failed route between two regions started a duel of leaders

Subject: Group. Rank 1. Fixed.

**Found by** a test on emulated wide-area links, by a model.

**How it showed.** Seven workers trained in four regions. The route between the leader's region and another failed, and both still reached the other two.
The group took one or two steps in 70 s. `recover` refused, since the run was alive.

**Cause.** One voter that did not hear the leader could not unseat it, but two could. The second promised the first, its heartbeats carried that
ballot to everybody, and all followed it. The old leader's region then did the same. No leader lasted the 2.5 s after which it hands over to a voter that reaches both.

**Fix.** A voter stands only if a majority doubts the leader. Voters with no direct majority vote through a member that reaches both.
[The design](../partial-partitions.md) has the other cases, and what each change gains. On the same links, the workers now trained for 99% of the time, and all counted.

**Cost.** A failover after a crash that closes the leader's connections takes up to one more round trip.

**Tests.** `tests/lab/simulator/test_failed_routes.py` and `tests/group/test_bridges.py`
