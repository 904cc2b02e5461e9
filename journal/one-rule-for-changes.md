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
| A streaming edit gets its new roots at once. | The log may hold that step's roots already, and they stand against any number. It gets them with [the update that takes the edit](edits-in-the-log.md). |
| The joiner of a lone member replays up to the step of that member's seal. | It was built. It delayed the first publication, and a later seal shows that the member's own check has passed. |
| One block for both uses | Merging an adapter and taking it out leaves rounding errors, which a lasting edit would have every worker make. `undo=True` puts the bytes back from a copy, so one worker may evaluate alone. |

`state/parity.py` stays. Between `restore` and `found` a program is free to change anything, so only that finds a flip there. `UndoFlip` stays too, since it now saves a lone worker's last copy.

## Plain values

Between two commits a program may assign any value, so for each flip there is an assignment that leaves the same memory. No check of one worker's own can tell them apart. Two facts narrow that gap:

- No program runs between a gradient and its update, so a value that changes then is damage, like a tensor's.
- A claim carries the root from before its values changed. If no other worker has the new root and another trainer still has the old one, the worker is repaired. So a pair survives, as it did at 87b1b0e9. Streaming's own values [have a seal](bugs/streamings-values-are-not-sealed.md), since no program assigns them.

A standby that lacks the only trainer's new value stops with a rescue file. To have it pull again would overwrite the only copy that could show a flip, and to stop the trainer would let a newcomer end the run. The program can say which it is, with a block.

## What a second test found

A model that had written none of this tried it on real workers. No release had these faults.

| fault | fix |
| --- | --- |
| A flip that the next update rounded away stopped the whole group. That worker still called itself changed, so its root, which was everybody's, counted as damaged. The deleted guesses had hidden this. | Such a claim taints no root that a compared and unchanged worker has. |
| After a block, the state was published without its seal. So `pull` saved half an edit from a lone worker whose block had raised. | The seal outlasts the block. |
| Under streaming, an evaluation that assigned to `data`, as a safe merge or `model.half()` does, stopped its worker or a pair, even with `undo=True`. The sync thread had followed the tensor to its new memory. | That thread reads the memory that the tensors had at the trainer's last `commit`, which refuses another dtype or shape. |
| `undo=True` left a replaced Parameter in the model, outside the replicated state. | It puts the old object back. |
| A joiner that got its rank just after a streaming edit tied with the editor, and both stopped. | Only a sole trainer can make that edit, so every copy without it is outdated. |

Plain `DiLoCo` runs `apply` beside its trainer, so a change of frozen weights in that time was sealed with the update. They now have digests of their own, which are compared after each seal. If one differs, the seal gets hashes that no bytes have in that tensor's place, and the usual rules follow. The true seal cannot be rebuilt, since a block may hold bytes of several tensors. This costs a fourth hash of the frozen weights in each step.

## The three tools

They needed no exception. Lightning's `WeightAveraging` and the tools' reloads already paused serving and put the same bytes back, and `Replica` already refused any write that raises a tensor's version.

## What it costs

- A program that wrote through `.data` on every worker, or changed a lone worker's arrays, now stops until it declares that.
- Frozen weights are hashed in 2% of the sync thread's time. At 10 GB/s that is a turn of about 70 s for 13.5 GB, by arithmetic. Before, every sync hashed all of them once, but only to notice a swap, and a flip waited for a turn of 32 MiB a step. See [its entry](bugs/frozen-flip-reaches-offers.md).
