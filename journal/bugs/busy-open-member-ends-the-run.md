# Behind NAT, an evaluation on the only open member stopped the run for good

Subject: Group. Rank 1. Fixed.

**Found by** an independent record of clients under faults, by a model. One member had an open port and three were hidden. Its
trainer was busy for 8 s. The run stopped, or went on where nobody could join it. 028297a does the same.

**Cause.** It was dropped as hung. The votes then went to members that could not reach each other, and it could not come back,
since that takes a juror that can be dialled.

**Fix.** While there are hidden members, the last juror that can be dialled is not dropped for a hung trainer, or the last such member
if none is a juror. Its sidecar votes and relays, and steps go without its gradient.

**What lost.** Never dropping it would stall a pair for good when an audit needs its root. So it still goes once a step has
waited 30 s for a juror's word.

**Cost.** If it sleeps for longer than the log lasts, it cannot pull from the hidden members, and only relays from then on. Joins wait
while its trainer hangs. The fix caused two bugs, of [its vote](hung-open-member-keeps-the-only-vote.md) and of
[witnesses](kept-open-member-locks-out-the-paused.md). [One cause is left](dropped-open-member-cannot-return.md).

**Tests.** `tests/lab/simulator/test_nat.py::test_the_last_member_that_can_be_dialled_stays_while_its_trainer_is_busy` and the one after it.
