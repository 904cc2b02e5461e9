# Steps in which nobody has a batch

## The problem

With one of two workers stalled for 4 s on the run's last batch, a run of 30 steps took 165, 222 and 261. The sampler keeps an absent worker's batch from the only worker that is left, since the batch may have ended the first.
That worker has nothing else to do, and commits an empty step every few milliseconds. It cannot stop, because the sampler learns of a return or a departure only from a step.
No weight changed, but the step count ran on. A run that is limited by steps therefore trained on fewer batches.

## The options

| option | result |
| --- | --- |
| Pause before such a step, doubling up to 1 s (3d4677c6) | The same run took 37 steps in each of three tries. The error was smaller, but grew with the stall, and a plain `Replica` loop was not paced. It is removed. |
| Let the leader hold the step back until a member returns or goes | It was not built. The leader would have to know that a contribution is empty, and the sampler's quarantine, which waits for a number of steps, would need a clock. The step that first leaves the stalled worker out would still be empty. |
| **Do not count the step** | The count is exact for a stall of any length. |

## The choice

The agreed update shows that nobody had a batch, so every worker and every replaying joiner counts such steps alike, in the replicated state. The program's step is the group's step less that count.
`worker.step`, `after_step`, schedules, an optimizer's random draws, and the tools' limits, checkpoints and tallies all go by the program's step. Under DiLoCo the two steps were already apart.
A batch that a tool's loop skips, or that is given up as bad under a tool, is used up, so its step counts, as it does in the tool alone.

A run that is founded at the step that `restore` returned keeps the count. Any other step is the program's own, and the count starts again.

## The turn that makes no step

A loop sees no empty step when the sampler has dealt nothing. But one turn cannot be foreseen: the batch was dealt, and its worker then stalled. That worker's hooks run for the turn, and so do those of any worker that was [padding](callbacks-states.md).
So after a commit that made no step, each worker keeps a copy of its callbacks' states, and loads it at its next commit. Exactly one turn of hooks lies between the two. `Trainer` is kept from logging, evaluating or saving the same step twice. Lightning already avoided that.

We had first judged that checkpoints, tallies and callbacks' states would all have to be ordered in a new way. It was enough to ignore what workers tell in an empty step, since they tell it again with their next commit.
A joiner that asks for a large state in an empty step is told to ask again, which does not use up one of its tries.
