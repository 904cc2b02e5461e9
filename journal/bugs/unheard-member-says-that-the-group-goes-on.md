# A member that nobody hears says that the group goes on, and vouches for a joiner

Subject: States. Rank 2. Fixed.

**Found by** a run of fresh seeds, by a model: seed 1100060305. The cause is in 3bb0b7c too.

**How it showed.** Two members could receive from the proposer but not send to it, and were evicted. They said that the majority was lost, and two seconds later that the group went on.
A joiner on their side reached only the one that was a juror. A juror of a working group may vouch alone, since the others may be behind its NAT, so the joiner copied its flipped bit.

**Cause.** Each heartbeat says whether its sender has found the receiver silent. The proposer calls the evicted in turn, for a second each, and each turn starts the count of silence afresh.
So the first heartbeats of every turn said "not silent", and the receiver took that for "heard".

**Fix.** A heartbeat says one of three things: heard, silent, or not listened to for long enough. Only the first restores trust.

**Test.** `tests/lab/simulator/test_stale_members.py`
