# Releases hand over, and do not mix

## The problem

An upgrade or a new setting meant stopping every lab by hand, pulling a checkpoint, and sending the whole state to every worker again. A streaming run could not change `inner_steps` or `parts` even then, although its own log advised that.

| option | result |
| --- | --- |
| Let two releases train together. | Not built. The sampler's logic runs inside `apply`, so every later fix to it would have to keep the old bits too. |
| `pull`, stop, restore, join. | That is 27 GB to each of 160 workers, and half a round of each worker's batches trained again. |
| **A last record, local saves, and joins with what each has.** | No weights move. The only contract between releases is the checkpoint and a note in JSON. |

## Choices

- **The stages are in the log.** The command may die, and so may the leader. A drain that never ends is cut short by the leader's clock, which is harmless: a restore deals the unsent batches again.
- **The last record follows an audit.** The others take the founder's bytes wherever theirs differ, so a founder with a flipped bit would overwrite them all. The leader picks it from those that gave the right root.
- **`found`, `join` and `standby` resume by themselves.** A `resume` call of its own would have had to be in the program before anybody thought of a handover. And a founder's script that calls `found` again would have begun at step 0.
- **`handover_folder` has no default.** With the working directory as one, a group of containers without volumes would all have saved, exited, and lost the run.
- **A worker that cannot save does not exit,** since the others may have failed in the same way.
- **The founder marks its note before it founds.** A crash just then needs `take-over`. Marking it afterwards could start two histories.
- **`recover` does not end a handover unless it is told to.** A minority cannot tell whether the others died in the drain or finished it. Refusing always would leave no way on from the first case, so the operator declares it.
- **A joiner first waits for a run with another id.** Members of the old run may still be saving, and a join that reached one would be refused for its release or its settings.
- **A restore keeps the count of syncs, and shifts the schedule.** Deriving a new count from the inner step would have moved that step by up to a stride.
- **A new part has carried a batch only if every old part under it had.** Masks by ranges of parameters would be exact, but would burden every sync for a rare event. After a drain there are no such batches, unless a worker has just died.

## Who may found

A founder that hears nobody cannot tell late labs from labs that have replaced it and are now down. So either a lone founder waits, or two runs can start.

| option | result |
| --- | --- |
| Remove `take-over`, and restore by hand. | The lost founder returns to the same silence. |
| Let the founder's right expire. | It rests on clocks, and a long queue for machines would need a person. |
| Rank the two runs, and end the lower when they meet. | They need not ever meet, and both confirm steps meanwhile. |
| Count the majority in the new run's log. | Workers without a note would count too, and the second run would exist already. |
| **Votes before the founding.** | A minority no longer starts by itself, as it did after 80 s. |

The founder listens on its own port, and the others vote with the question that they were already asking, so NAT does not matter. A vote is in the worker's note before it is sent, and never moves.
Of an even number of workers the first founder has no vote. There is then no tie, and a pair survives the loss of its founder.
At first a vote moved to a later term, and lapsed after 15 s. An independent test, by a model, paused a founder for 1 s after it had won: its voter backed the next founder too, and both trained. A voter cannot know whether its vote was used. So if a founder is lost with too many votes, the next needs `--force`.

`recover` could not share this, since it is for the case in which no majority is left. `take-over --force` is its counterpart.

## The note has one writer

The worker, its sidecar and `take-over` all change the note, so each change is one locked read, change and write in `start/notes.py`. A vote is never cleared, and a note that was used stays so.

- **A provisional note comes before the drain.** The sidecar writes it, since the trainer may hang. A member that misses the end takes the rest from another's ballot, and votes. The last record names the electors, so one that was dropped in the drain does not count. A note that was written on entering the run would do the same, but any old backup of the folder could then vote twice.
- **A founder that cannot win passes its role on,** whether it has no copy or the votes are another's. Moving votes would have needed a second round.
- **A used note ends the vote for all that hear of it,** and so does yielding to a restart's claim. A closed job then chooses among its saved states, the copies included.
- **A force records the lines and generations that it knew of.** It lapses once another run has saved. After an hour it no longer lets its worker found alone, since a machine that returns weeks later may be the first to start, and hear nobody. That clock is the machine's own, and a wrong one costs a repeated command.

[One decider](one-decider-for-starts.md) now holds these rules. `tests/start/test_sequences.py` plays all this on a seeded clock. It found four faults of the first version: a stale force and an open vote waited for each other, a take-over that could not win never gave the role back, a force went back past a later handover, and a later provisional note did not end an earlier vote.

## What failed

The drain first counted as inner steps, so a run that stopped at step 133 went on at 233, and its schedule skipped a round. Each header now says where its trainer stopped.

Under plain DiLoCo the early end of a round at first left out a trainer that was in the middle of a step, with all of its round. The round now stays open until each has stopped or hangs.

An independent test, by a model, found four ways to lose the run. A worker took any live run with another id for the next one. So when a founder's script was started again without a pending note, and began at step 0, all the others joined it.
The next run must now be related to the old one, and have begun no earlier than its last step. A stale note also overrode a later checkpoint that the program had restored, and now gives way to it.

## Figures

Three streaming workers with 25 million parameters and steps of 0.1 s, on four shared cores over loopback, one run each. `inner_steps` went from 100 to 60, `parts` from 100 to 30, and `bits` from 4 to 2.

| | no fault | one worker killed in the drain |
| --- | --- | --- |
| Drain of 100 parts | 2.5 s | 2.3 s |
| Save, exit, and start of Python and PyTorch | 5.1 s | 5.2 s |
| Restore and join | 1.0 s | 0.9 s |
| Bytes of state that were sent | 0 | 0, and 35 MB to the killed worker |
| Of 1,000 samples, never trained on | 0 | 0 |
| Trained on twice | 0 | 61, the killed worker's unsent ones |
