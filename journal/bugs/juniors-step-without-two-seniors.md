# Juniors of another program took the run while the two longest-serving jurors were silent

Subject: States. Rank 2. Open.

**Found by** runs of fresh seeds, by a model: 910007516 at 01f64e6, and 1100049327 at 8c04624.

**How it showed.** Three members have an `apply` that matched at first, and differs from some step on. At that very step the two longest-serving jurors are cut off, or hang.
The three agreed, so the step was taken from their gradients. Once the two had been dropped they had no seniority, and the run went on with the other program.
Their rescue files already held the juniors' gradients.

**Why the step cannot always be decided.** The leader sees three equal roots and two silent jurors, just as when the founder and one more have died.
A wait in that case failed twenty stories of two faults and the loss of a region. It would not outlast the eviction a second later either.

**Where the fact can be had, the step waits for it.**

- The two trainers are late and their sidecars are alive. The step waits until they answer or are dropped, which doubles the usual 2.4 s. Waiting for 30 s, or again in later steps, was tried, and let two busy trainers stall the run.
- Anybody contradicts the juniors, even a worker whose `apply` has not matched. That was seed 1100049327. It costs a wait only if a misbuilt newcomer meets the senior's death.

**Otherwise the wrong guess is undone.**

- An audited update names the root that its gradients came from. A trainer that holds another writes a rescue file before it applies that update. The file is the last state that the other program had no part in.
- With a large state, the longest-serving juror writes that file at the first spot that differs. It then holds at most one turn of the juniors' gradients, as it would if it had been present.
- If that juror is too far behind to replay, it pulls, and keeps its old state until its `apply` has matched again. If it never does, it stops with the old state in a rescue file.
- The log remembers the seniors that it has dropped. Their old states keep their seniority until they are compared again, so the juniors stop, each with a rescue file.

The seniors train on, with the few updates that the juniors gave. Their log names the file from which to undo those. Stopping them too would keep no more than that file does.

**Why it is still open.** The senior's state is kept, but nothing stops the run: seniors that return train on with the wrong updates unless an operator acts.
On real workers that were paused at random, both seniors were outvoted in 2 of 17 runs, each with its file, and the juniors kept the run. An independent test, by a model, found that.
One senior that comes back alone is outvoted, and keeps its file. Waiting for the second would stall the run whenever that one has died, and was not built.
The simulator's judge still calls the juniors' first step a violation while the seniors are silent and not yet dropped, so a rare random seed can fail, as 1200020239 does.

**Tests.** `tests/known/test_stories.py::test_juniors_give_no_gradient_while_two_seniors_are_silent` fails. What is mended is in `tests/lab/simulator/test_seniors.py`, and `tests/worker/test_self_check.py::test_seniors_save_their_states_before_the_juniors_gradients_reach_them`.
