# `revoke` does not know of a paused standby whose address it is not given

Subject: Operators. Rank 2. Open.

**Found by** an independent test, by a model.

**How it shows.** A standby is paused or cut off while a name is revoked, and the command exits with 0. If it wakes and still reaches no member, the revoked name can pull its copy.

**Cause.** Members forget a learner that falls silent. An address that is given and stays silent now fails the command, which covers every worker in `neighbors`.

**Left to try.** Have members remember the standbys that fell silent without leaving. A preempted machine is silent too, so the operator would need a way to declare it gone. The standby cannot simply refuse everybody, since its copy may be the last.

**Test.** `tests/known/test_revoking.py`
