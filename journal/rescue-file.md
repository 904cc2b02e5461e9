# The last holder of the state writes a rescue file

**Problem.** A lone survivor has to risk either the run's last copy or some samples. If it tries a batch that may have killed
the others, it can lose everything since the last checkpoint. If it does not, it may give up sound data. No rule tells the two apart, since
a wave of preemptions gives the survivor the same updates as two fatal samples. A second loss had the same shape: a worker that
waited for its storage could not act on a notice of preemption.

| option | result |
| --- | --- |
| Spare the last worker every batch that has cost any worker. | It still lost 1 to 10 runs of 10, and plain preemptions cost up to 392 of 2,400 samples. |
| End the wait for the storage, and `batches` with it, on a notice. | The loop's end passed for the end of the data. That gave two silent wrong answers, and was undone. |
| **Write the state to disk, and go on as before.** | A wrong guess costs one write. A later crash loses only what was trained alone. |

**Choices.**

- The trainer's thread writes, at the end of `commit`. If the sync thread did, the trainer could reach the fatal batch before the file was whole,
  and the last worker to finish a run would write a file only to delete it.
- With no suspect ahead, a worker writes only if it has seen a member go without a farewell, or a recovery. So a lone founder, and the last of a group that ends in order, write nothing.
  A worker does not know of standbys, and writes although one may exist. That costs only the write.
- The file is written when the worker is left alone, and again before each row of batches that have cost another worker. Writing it more often would be a checkpoint schedule, which is the program's or `pull`'s job.
  At first it was written only once. But a suspect waits for the end of its epoch, so in one test the file was of step 2 and the death came at step 98. A worker that had restored, or had joined after the
  death, tried the suspect with no file at all. Both were found by an independent test, by a model.
- The disk must have room for two copies, so that the file cannot make the program's own checkpoint fail.
- After a notice a thread watches the wait, and not the loader's loop, since one read can block for minutes. It watches only the wait for
  data. During a long step the write would hold up the sync thread, and with it a healthy group.
- A worker that stops with a damaged part writes its state too, with those tensors marked. The file has a format version of its own, so every release refuses to restore it.
  The parts are checked again after the write, so no flip goes in unmarked. `checkpoint.mend` joins such files. The write is part of `close`, since a refused `save` ends a program as surely as a verdict does.
  It also comes before a wait for a donor or for a stopped group, since an operator ends such a wait with a signal. An ordinary repair writes nothing.
- A newcomer that is misbuilt stops after every restart, and each of its files could be the right state. The first shows the dispute as it began, so that and the latest stay.
  The files of a worker whose `apply` has ever matched are never deleted.
- A worker that crashes asks for other copies only after its leave is in the log. Asked before, workers that all raise in one step would each count on the others. A leave that is not
  decided, or a sidecar that has died, shows no copy. A dead member that nobody has noticed does not pass for one, since the last live member's leave cannot be decided: in 11 trials with 2 to 6 members,
  one or two were frozen as the others raised, and each trial left a file.
- A worker whose `apply` has raised writes [what it has](bugs/error-in-apply-loses-state.md), with every tensor marked.
- A failed last save is not excused by other members, since a program may save on one worker only. Its file comes before any further try, because the length of a notice is unknown.
- Files from a worker's end are thinned out like the misbuilt newcomer's, but one of a later step stays: a restart from an old checkpoint must not delete the furthest work.
  Ctrl-C, `interrupt` and an end before the first step write none.

**Limit.** A kill ends a worker before any file exists, if it takes all at once or comes in a batch that the last had begun while it still had company.
