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

Older checkpoints are deleted after the outermost `_save_checkpoint` has returned, since a subclass may still be adding to the new one. A callback may call that method
itself, and the deletion then waits for the loop's next turn. The manifest says whether a checkpoint was made up for a missed one. Those are deleted first, and their
own saves delete only their like. Before, a worker guessed from whether it had ever seen a callback object.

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

## Whose files they are

The first design kept its marks and its copy inside the folder, and used file times for two decisions. `Trainer`'s draft displaced an earlier folder, and took along the files that had
changed since the run began. A reader compared a mark's time with the stamp's to say whether a new file was a killed save's. Thirteen open bugs came of that. Exports, links and empty folders were
deleted, a hook that cleared its folder cleared the marks and the copy, and `cp -r` changed what a resume read.

| option | outcome |
| --- | --- |
| Displace the folder, and take along every file that no save has listed | A prototype mended four of the bugs. It copies all of the user's files at each such save, and loses any that is written meanwhile. |
| Delete whatever the earlier save has listed | A hook that keeps a file for each step, or writes one only if it is missing, would lose it. The tools alone keep those. |
| Check the hashes at every load | It refuses a checkpoint that somebody has edited on purpose. |
| Every save over a checkpoint goes in place, with a copy | `save_state("latest")` would write twice as much, and show other programs a mix for the whole save. |
| **The folder never moves, and the marks and the spare lie beside it** | Below. |

There is now one way to write into a folder that exists. A plain save writes its draft first, and then only renames the files in, so its spare can be hard links. It replaced three ways: displacing, merging and writing in place.

- The writer makes the spare and then its mark. It then removes the stamp and the file that the tool writes last, so that a copy of the folder alone is no checkpoint either.
- `Trainer` loads weights under several names, and an optimizer if there is one. So those names are removed too. One that no manifest lists is renamed instead, and deleted only if the save writes its name again.
- A reader doubts the folder only while there is a mark. The manifest's hashes then choose between the folder and the newest spare. Spares are numbered, since a stamp cannot order a save before the run.
- Nothing can stop a paused writer from writing when it wakes. So only a writer itself takes its mark away, and one that finishes beside another's mark leaves a spare. A lock could tell a dead writer
  from a paused one, but a file server also frees the locks of a suspended machine.
- Whoever writes puts a file `disturbed` into every other writer's hidden folder: when it begins, at each beat and when it ends. A disturbed writer saves again, or puts the spare back if that is later. The first idea was to delete a token of
  theirs. A hook that clears the folder around its own would then have disturbed itself for ever.
- Putting back leaves a file alone that has only grown, since that may be an open log.
- `Trainer` deletes older checkpoints inside its `_save_checkpoint`. That function is switched off for the call. To hide `save_total_limit` would break a subclass that reads it.

Times are left in two places, and neither deletes a file of the user's. A writer's beat says whether to wait for it. And a file that was there before a save counts as written by it if its inode, size or time has changed, or if the last
manifest lists it. So a save first waits until the file system's clock has left the time of every file there. To hash every other file instead would read the whole folder, which may hold a data set.

Two tests try each change of the file system in a save. One pauses the writer there while another saves an earlier, the same or a later step. The other copies the disk there, five saves in a row. The first found a fault that the old design had too: a writer that was
taken for dead just after it made its claim raised `FileNotFoundError`. It also found one of the new design: a writer that was disturbed after it had finished began again, and could then fail. It now sees by the hashes that its save stands.

Three processes also saved to one name for 50 s, with a silence of 0.5 s, twice with own code and twice by drafts. They were killed 81 times and paused 218 times, and all were frozen for a look at 2,020 random moments.
What a resume would read was of one save each time, and no older than the last that had returned. It was the spare 363 times.

**Costs.** Every save reads its files once more, to hash them. Own code that saves over a checkpoint writes twice as much. After a kill or a takeover the folder keeps a spare, also in later runs, and that outlasts the folder if the user deletes it, until a run that began afresh saves there. A save there
takes room for a third copy for a moment, and on a full disk deletes the former spare first. Beside the mark of a writer of the same run, the program's own code [saves at least twice](bugs/woken-writer-dies-unseen.md).
The code did not shrink: the reader of the old folders, the hashes and the putting back outweigh what went.
