# `pull` saves every run that trains

## The problem

A timer's addresses can lead to two runs: a leftover beside a restored run, or a stray that somebody founded by mistake. `pull` ranked
them by size, step and age, and saved only the winner. Five open bugs were cases in which it saved the wrong one, some with status 0.
No ranking can be right, because [two histories give the same statuses and files](bugs/two-live-runs-look-alike.md).

## The design

1. Every run that trains is saved. The file's own run is saved too while it may go on. One that cannot be pulled does not stop the others.
2. `FILE` stays with its run while that answers. Otherwise it passes only to a related run that has no rival, and only once that has caught up.
3. Anything else is exit status 5, which the shipped unit treats as a failure, so that a person decides.
4. A second run has its own series of earlier files. Its first file is refused unless room remains for the next draft of `FILE`'s run.
   Saving both was tried in de96da7 and failed, because the second run could take the name and the room.

A run with only standbys left does not hold the name against one that trains. Otherwise one forgotten standby would fail the timer after every restore.
The first version let `FILE`'s own run update it while stalled beside another run. An overlooked copy of a ruined run then replaced the good
file that the operator had gone back to. So beside a rival, the own run updates `FILE` only while it trains.

## How the relation is recorded

| option | verdict |
| --- | --- |
| A list of ancestors in the view, the status and the file's header | It changes three formats, has to be bounded, and must reach `worker.save` in the trainer. |
| The view's list of former runs, as for `recover` | Members call the workers of those runs over, which a restore must not do. |
| **A restored or recovered run takes the second half of its id from its ancestor** | Chosen. The id is already in every status and file, and no format changes. 64 random bits still tell relatives apart. |

A file of an earlier release has a random id, and so stands for its own run. `found` takes the ancestor from the state of the same step that its process
has restored or closed a worker on. A wrong answer there leaves the runs unrelated, which costs a renaming.

## How earlier files are kept apart

| option | verdict |
| --- | --- |
| Six for each run | Every recovery would leave six more files for good. |
| Six for each family | A run that was restored by mistake would thin out the real run's history. |
| Pool a run with `FILE`'s once its files are older | A writer never leaves fewer files than it found, so each stray would raise the count for good. |
| **A mark of their own, `-aside`, for a run that was not free to take the name** | Chosen. Stored folders keep their meaning, and these go first when the disk is full. |

## What it costs

A run that starts afresh no longer takes `FILE` by passing it, with `pull` or with `worker.save`. The operator moves `FILE` away.
The last file of a related run that `FILE` has passed may still make way on a full disk, unless that run answers the pull.
Without that, restarts would fill the disk and end all saving.

`worker.save` cannot see a rival, and is never refused for another run's sake. So a second run that both saves and is pulled can hold two files,
its newest and its last confirmed one. On a disk with room for four, the first run's next checkpoint may then be refused.
