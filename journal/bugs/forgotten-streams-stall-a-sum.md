# After a firewall forgot its connections, sums stalled and a sound member was called slow

Subject: Group. Rank 3. Fixed.

**Found by** an independent test, by a model. Three members with updates of 6 MB stopped for 3.3 to 3.5 s. While a model traced that, one
member was also left out of every sum for as long as it was watched, which was 16 s, and named as slow.

**Cause.** The group's links were replaced within 0.7 s. The stripes' streams were as dead, but were replaced only after the whole sum had
stood still for 1.5 s. If the sum was first closed without the member at one end of them all, that never happened.

**Fix.** When a link is found to have been lost, the streams to that member are in doubt until a byte gets through. The next plan replaces
them, and the leader makes one as soon as such streams have carried nothing for 0.4 s.

**Measured** on real processes behind a router that dropped every open connection, with no added delay. The gaps were 2.1 to 3.1 s in seven
tries, and are 0.7 to 1.4 s in six.

**Cost.** Idle streams that still worked start cold once.

**Test.** `tests/group/test_lost_streams.py`
