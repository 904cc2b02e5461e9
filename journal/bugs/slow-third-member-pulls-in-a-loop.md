# One of three members that cannot receive the updates pulls again and again

Subject: Group. Rank 4. Open.

**Found by** a model's reading of [the rule for slow members](../slow-members.md).

**How it shows.** In the simulator, with updates of 100 MB a second and a link of 0.4 Gbps, it pulls the state every 118 s. Its gradients do not count. The other two lose about 1% of their steps.

**Cause.** It keeps its vote, so that another member may die. Only a worker that is no longer a member stands aside and tests its links before it pulls. This one falls behind until the updates are no longer kept, and is then repaired like any member.

**Tried.** Nothing. A voter would have to stand aside and still vote when it is needed.

**Test.** `tests/known/test_stories.py::test_one_of_three_that_cannot_receive_the_updates_does_not_pull_again_and_again`
