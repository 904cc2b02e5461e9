# Juniors of another program took the run while the two longest-serving jurors were silent

Subject: States. Rank 2. Closed: [the guarantees](../../docs/guarantees.md#what-no-design-can-promise) state it.

**Found by** runs of fresh seeds, by a model: 910007516 at 01f64e6, and 1100049327 at 8c04624.

**How it showed.** Three members have an `apply` that matched at first, and differs from some step on. At that very step the two longest-serving jurors are cut off, or hang.
The three agreed, so the step was taken from their gradients. Once the two had been dropped they had no seniority, and the run went on with the other program.
Their rescue files already held the juniors' gradients.

**Why the step cannot always be decided.** The leader sees three equal roots and two silent jurors, just as when the founder and one more have died.
A wait in that case failed twenty stories of two faults and the loss of a region. It would not outlast the eviction a second later either.

**Where the fact can be had, the step waits for it.**

- The two trainers are late and their sidecars are alive. The step waits until they answer or are dropped, which doubles the usual 2.4 s. Waiting for 30 s, or again in later steps, was tried, and let two busy trainers stall the run.
- Anybody contradicts the juniors, even a worker whose `apply` has not matched. That was seed 1100049327. It costs a wait only if a misbuilt newcomer meets the senior's death.

**Otherwise the run ends safely.**

- An audited update names the root that its gradients came from. A trainer that holds another writes a rescue file before it applies that update. The file is the last state that the other program had no part in.
- It also sends a *dissent*: that step, its own root, and whether it had served longer than all who took the step. The dissent goes into the log, and every member logs it with the names.
- Two dissents with one step and root cannot be flipped bits. If one is a senior's, every worker stops with `NotReproducible`, keeps its state, and names both sides and the file to restore. It does not matter when each of the two returns.
- A senior that is too far behind to replay pulls, and keeps its old state until its `apply` has matched again. If it never does, it stops with the old state in a rescue file.

One senior that returns alone cannot be told from a flipped bit. It is repaired, after it has written its file and been named in every log. If its `apply` goes on differing, it stops.

**What failed.** The log first remembered the dropped seniors, whose old states kept their seniority, so that they got the run back. They then trained on with the juniors' updates.
It also needed both in the same audit: on real workers that were paused at random, they were outvoted one by one in 2 of 17 runs. An independent test, by a model, found that. The dissents replaced it.

**A fingerprint of the program cannot decide it either.** It is taken at admission, where these juniors' `apply` gives the very bits that the seniors' does, which is a stronger test than any hash of code. They part later, through something that no fingerprint holds: a file, a branch on the host, or a kernel that is chosen by the values. Take two runs with the same code on all five workers, in one of which such a file differs on three. Up to the step in question, the leader has received the same bytes in both. In the other run the seniors have died, and the step must be taken.
`tests/lab/simulator/test_limits.py` plays both runs, and finds the leader's evidence equal but for the roots' arbitrary values.

**The judge.** It used to call the juniors' step a violation until the seniors had been dropped, and to excuse the same step a second later. It now excuses it if every right copy that could speak is cut off or paused,
gave nothing for the step, and two others have each computed the wrong state. A trainer that only hangs is no excuse. In return, it fails any such senior that applies the update without having saved its state.

**Tests.** `tests/lab/simulator/test_seniors.py`, and `tests/worker/test_self_check.py::test_seniors_save_their_states_before_the_juniors_gradients_reach_them`.
