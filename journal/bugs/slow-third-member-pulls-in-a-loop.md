# One of three members that could not receive the updates pulled again and again

Subject: Group. Rank 4. Fixed.

**Found by** a model's reading of [the rule for slow members](../slow-members.md).

**How it showed.** In the simulator, with updates of 100 MB a second and a link of 0.4 Gbps, it pulled the state every 118 s. Its gradients did not count. The other two lost about 1% of their steps.

**Cause.** It keeps its vote, so that another member may die. Only a worker that was no longer a member stood aside and tested its links before it pulled.

**Fix.** A voter that is named as slow, and has fallen behind the log, stands aside too. Its sidecar goes on voting, and its old copy stays on offer for `recover`.

**Cost.** That copy grows old, where each pull used to renew it.

**Tests.** `tests/lab/simulator/test_standing_aside.py`
