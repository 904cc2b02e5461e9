# A standby that could not reach the proposer kept a flipped bit for ever

Subject: States. Rank 2. Fixed.

**Found by** an independent test of the group's fixes, by a model. 028297a has it too.

**How it showed.** A standby in another hidden lab followed through one forwarded port, which was not the proposer's. After a flip it logged nothing about it, a promotion hung, and `pull` saved its state once the members were dead.

**Cause.** Its spot differed, so it disputed. A dispute travels in heartbeats, and the proposer got none, so no audit was held. Only a joiner's wait had a limit ([unheard-joiner-waits-for-ever](unheard-joiner-waits-for-ever.md)).

**Fix.** After 60 s and ten steps of one dispute, a standby warns and pulls again. A group that takes steps has other copies. The pull counts as a strike, so a standby whose `apply` differs stops after three copies.
On real processes the case is repaired after 561 steps, and the promotion returns.

**Cost.** It is a whole pull, and it comes a minute later than an audit's repair. No audit has ruled on the old copy, so that stays on offer, [marked as suspect](suspect-standby-passes-for-sound.md).

**Test.** `tests/lab/simulator/test_nat.py::test_a_standby_whose_dispute_never_reaches_the_proposer_pulls_again`
