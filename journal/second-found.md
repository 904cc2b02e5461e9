# What the model's weights mean at a second `found`

**Problem.** A process may leave a DiLoCo run and found it again with no restore. Its model then holds steps that were never sent, or the
synced weights, or something that the program has made. To tell these apart, every `commit` took a checksum of all trained weights. At 7B on a
CPU that added a quarter of a second to a step of 0.4 s, for a call that most programs never make. It also guessed wrong: a clamp after the last
commit [made a round count twice](bugs/clamp-after-commit-repeats-a-round.md).

| option | result |
| --- | --- |
| A checksum in each commit | It knows the last commit's weights exactly, and reads 14 GB in every step. |
| The parameters' versions | They miss a write through `.data`, and count an evaluation that was undone. |
| No checksum: the weights are always the worker's own | Late syncs would be added to weights that the program has loaded from elsewhere. |
| **One checksum when the worker stops training, and a fixed meaning** | No commit reads the model. Leaving reads it once. |

**Choice.** The checksum is taken on leaving, or at the first `synced()` after the last commit, since the program may load what that gives. Each
rank takes its own, so nothing has to be agreed while ranks leave. At a second `found`:

- Weights that `synced()` gave, or that equal the group's, are the group's. Unsent batches are dealt again.
- The weights with which the worker stopped are its own. A write inside the `with` block counts as training, exactly as it does when a commit follows it.
- Any others are refused while the sampler has batches that were trained on and not sent, since they may or may not hold them. A save and a restore settle that.

**A wrong guess.** A digest at leaving had been rejected, because the block's last line may load the synced weights. That case needs no checksum of
the last commit: the copies that `synced()` gave are known, and are compared first.

**Cost.** A program that loads unrelated weights as the last line of the block, and founds again, has that write treated as a step. It should load them after leaving.
