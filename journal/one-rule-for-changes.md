# Tensors change only in `apply` or in a declared block

## The problem

The manual said that only `apply` may change the state, but the code let a program do so wherever it could not prove a fault. Memory looks the same whoever wrote it, so four guesses decided:

| guess | what it let through |
| --- | --- |
| A worker with no other copy may change its state as it likes. | [A lone worker's flip](bugs/flip-passes-for-the-programs-change.md) became the run's. |
| Once the run has accepted a change, the next is the program's too (`_restless`). | That worker never checked itself again. |
| Two workers that change alike were changed by their program (`_moved_together`). | [An edit that no joiner can replay](bugs/data-write-on-every-worker-is-not-refused.md). |
| Frozen weights are sealed anew in turn, with whatever they hold (`_due`). | A flip stopped a pair, and [a swap](bugs/frozen-swap-outlasts-a-sync.md) reached checkpoints. |

## The rule

Once `found` or `join` has returned, a replicated tensor changes only in `apply` or inside `worker.editing()`. Any other change is wrong, whoever made it, so a changed state never wins. Plain values are free, and are only compared between workers. All four guesses are deleted.

- **Plain values.** A root covers the tensors and the values. When it moves, the worker compares the blocks' hashes, which it has anyway. If those are equal, the seal follows. This spares the lowered rate that defeated the earlier strict mode, and costs no pass over the state.
- **The block** checks the state, stops serving it, and seals what the program leaves. The worker's claim then carries the root that it had before, and so does the audit's result. So a standby that still holds that root is known to be out of date, and pulls again. Without that fact, it would have stopped as a rival of the only trainer. At first only the leader had it, and a standby that lagged at that step went on without the edit.
- **A founder** now always seals its first step, which costs one hash in `found`.
- **A save** compares the root that it takes anyway with the seal. If it must refuse, the worker writes a marked rescue file as it closes.
- **A joiner of a lone member** asks that member's sidecar for its seal, which takes one round trip and no hash. To have the donor check instead would hash the whole state again for every rolling join.

Streaming has a second thread, which reads frozen weights while the trainer may be evaluating others. A part that differs is then only *altered*: it is not served, and the verdict waits for the trainer's next `commit`, when no swap can be under way. So an undeclared swap that is undone exactly still costs nothing, and needs no sampling of the weights.

## What is still decided without proof

The rule says which state is right. It cannot say whether a wrong one should be repaired or should stop, since a repair would undo an undeclared edit with only a line in the log. Neither choice lets a wrong state into the run.

| evidence | choice |
| --- | --- |
| Two trainers have the same new root, which separate flips do not give. | They stop. |
| The only trainer has changed, beside one idle copy. | It stops, and the standby goes on, as before. |
| More than one block of a streaming worker's frozen weights has changed. | It stops. Streaming repairs a part before the group hears of it, so the roots cannot be compared first. |
| Anything else | It is repaired, and logs the tensors and the remedy. |

## Options that lost

| option | what is wrong with it |
| --- | --- |
| A lone worker puts a single changed bit back, and trains on. | It was built, and passed. But halving a rate of 0.1 in an array changes one bit, and the run went on at the old rate. The worker now puts the bit back and stops, so its rescue file is sound. It goes on only if the bit flipped after its gradient, when no program ran, or if another trainer had another change. |
| A declared edit by one worker wins, and all others pull it. | A flip inside that block would overwrite every copy, and an edit that each worker makes would be applied twice. |
| A lasting edit under DiLoCo with several trainers | They reach it at different steps of the group, so each would be outvoted in turn, and the edit undone. It is refused before the block begins. |
| A streaming edit gets its new roots at once. | The log may hold that step's roots already, and they stand against any number. It gets them at the next step. |
| The joiner of a lone member replays up to the step of that member's seal. | It was built. It delayed the first publication, and a later seal shows that the member's own check has passed. |
| One block for both uses | Merging an adapter and taking it out leaves rounding errors, which a lasting edit would have every worker make. `undo=True` puts the bytes back from a copy, so one worker may evaluate alone. |

`state/parity.py` stays. Between `restore` and `found` a program is free to change anything, so only that finds a flip there. `UndoFlip` stays too, since it now saves a lone worker's last copy.

## The three tools

They needed no exception. Lightning's `WeightAveraging` and the tools' reloads already paused serving and put the same bytes back, and `Replica` already refused any write that raises a tensor's version.

## What it costs

- A program that wrote through `.data` on every worker, or changed a lone worker's arrays, now stops until it declares that.
- A flip in a plain value of one of a pair was repaired, and now stops both with rescue files, as it did under streaming. Values are a few kilobytes of a state of gigabytes.
- Frozen weights are hashed in 2% of the sync thread's time. At 10 GB/s that is a turn of about 70 s for 13.5 GB, by arithmetic. Before, every sync hashed all of them once, and 32 MiB more for the turn.
