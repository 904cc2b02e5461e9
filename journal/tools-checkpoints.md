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
