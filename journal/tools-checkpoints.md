# The tools' checkpoints in a folder that workers share

`Trainer` and Accelerate assume one main process that lives as long as the run. Here the writer changes, is killed or paused in the middle, and
several workers may be asked for one checkpoint. Seven bugs came of that.

## Who writes

| option | fault |
| --- | --- |
| The step's leader alone | If it dies at the last step, the model is on no disk. A preempted worker that does not lead could not save. |
| Everybody, and the first rename wins | Each worker writes a whole checkpoint. |
| A lock on a file | A paused holder keeps the others waiting for ever. |
| **The leader, and at a stop everybody, through a claim** | Workers wait for the last checkpoint. |

A claim is a hidden folder, made with one `mkdir`. Its holder touches it every second. The others watch its time change by their own clocks, and
after 10 s of silence claim the next attempt. Two writers are therefore possible, and harmless, since each has its own folder and the first rename stands.
A draft that is a minute older than a finished one is removed. Its writer, if it wakes, finds its token gone and gives up.

In the middle of a run nobody waits. The leader of a due step writes it, also if it has gone past that step. If the group says that it has left, and neither
a checkpoint nor a live draft is there, the next leader writes the step that it is at.

## What is deleted

Times cannot order checkpoints, since a paused writer is late. Steps alone cannot either, since a folder may hold a former run's higher ones. So a stamp has
the time at which the run was founded, and the step. A resume is always later than what it resumed, whatever the clocks say. The newest of all, the newest of
the writer's run and the best are never deleted.

A folder that the program names itself may hold other files, so a checkpoint that replaces one there is moved in file by file, once it is whole.

## When the program's own code is given the folder

A draft's name and parent are not the real ones. A stand-in for the parent mirrored the other files by links, and applied the changes afterwards. Each fix of it brought new bugs, most of
which lost a user's file. A mirror has the wrong times, cannot tell an append from a rewrite, and holds the only copy of a renamed file while it is applied. It was removed.

| option | fault |
| --- | --- |
| A draft beside the checkpoint | The parent is real and the name is not. A step that is read from it, a file named after it and a link to it all go wrong. |
| The real name as a link to the draft | `..` and `resolve()` lead into the draft, which is deleted. |
| The real name for every save | A plain program would gain nothing, and lose the folder that is whole for every reader. |
| The real name, with the earlier folder moved aside | It moves a user's files. A hook that appends to one of them would begin it empty. |
| **The real name only where such code runs, with a mark and a copy** | Below. |

Only the last was built. Whether such code runs is exact for Accelerate, which has a list of hooks. For `Trainer` it goes by the module in which each saving method of the trainer, model, config and tokenizer was
written. The first rule took PyTorch's `_save_to_state_dict` for the program's, so every save went in place, and the connectors' other tests all passed that way too.

- A writer puts a mark in the folder, and takes it out after the stamp. A marked folder with no stamp is never loaded, and does not count for the limit.
- Before a save over a checkpoint, the files that earlier saves wrote are copied inside the folder. Hard links would not do, since `torch.save` truncates. A reader takes the copy if there is a mark and the
  files differ. Nothing is ever copied back, so no file of the program's is replaced.
- Nothing can stop a paused writer from writing when it wakes. So a writer that finishes beside another's mark leaves a copy too, and one that sees a silent writer stir during its own save saves again.
- A writer that has written, and was disturbed, has spoiled the folder, whatever the step or run. Its mark stays until a later whole save. Nobody takes out another's mark. The first version
  trusted two saves of one step to have equal bytes, and a former run's writer to be dead. Both guesses were wrong.
- A folder that `Trainer` has yet to make has no mark, so whoever takes over puts one there for the silent writer. One that has written over a checkpoint with no copy removes the stamp.
- A woken writer whose claim was removed shows it again while it writes, and renews its mark at the end. Either makes another writer save again.
- Writers of one name take turns, and the later step goes first.
- `Trainer` deletes older checkpoints inside its `_save_checkpoint`. That function is switched off for the call. To hide `save_total_limit` would break a subclass that reads it.

Three workers saved to one name every four steps, with a hook that wrote three files, and a silence of 2 s. In three runs writers were paused in the hook for 2.2 to 7 s, and all were frozen for a look at 821 random moments.
What a resume would read was of one step each time, and no older than the last save that had returned. It was the copy 513 times.
The same with a `Trainer` subclass failed at 65 of 812 moments. Its folder is marked only after the weights, since a subclass may expect to make it, and a resume from `get_last_checkpoint` was refused
until then. A last folder with no `trainer_state.json` now counts as unfinished too.

**Costs.** A save over a checkpoint writes twice as much. After a kill or a takeover the folder keeps its copy, also in later runs. A save there takes room for a third for a moment, and on a full disk deletes the former copy first.
A lock could have told a dead writer from a paused one, but a file server also frees the locks of a suspended machine, so it was not built. [Other readers may see a part or a mix](bugs/in-place-save-shows-a-mix.md), as with the tool alone.
The program's code sees hidden entries in its folder and beside it, and one that calls `os.remove` on each raises. A checkpoint of 028297a has no list of its files, so the first save over it copies all of its folder.
