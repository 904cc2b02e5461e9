# A run records its descent

## The problem

Seven places guessed from steps and clocks which of two states is newer: a save, a bucket's current checkpoint, `should_restore`, the handover's copy against the checkpoint, a pending note against a checkpoint, a note against a live run, and the advice to `recover`. A run's id told only its family. So an undone upgrade came back at the next requeue, a slow clock kept a holder's saves out for good, and a fast one brought back a state that the operator had left.

## The options

| option | verdict |
| --- | --- |
| One counter, raised at each founding | Two children of one run get the same number. A counter for people's choices would also give up runs that nobody had seen. |
| A list of ancestors, each with the step at which it was left | Every requeue adds one, so the bound is reached in ordinary use, and the oldest files then make a restart wait. It cannot order two children either. |
| Clocks, with a margin | Labs share no clock, and a wrong guess loses training. |
| **Lines and generations** | Chosen. It grows only when a person chooses a state. |

## The design

A **line** goes on through handovers, recoveries and automatic restarts, and each raises its **generation**. A restore that `should_restore` did not ask for, `take-over --force`, and a `recover --from` behind a known checkpoint begin a new line. That records the lines which it **gives up**: its parent's, those of the files beside the restored one, those in the worker's note, and those that waiting machines report.

`descent.py` has the one comparison:

- A line that was given up loses to the one that gave it up, at any step.
- Within a line, a state is later if neither its generation nor its step is lower. A later generation at an earlier step is a recovery behind a checkpoint, and only a person can choose.
- Between lines that know nothing of each other, the time and the step must agree, and the loser must not be a person's choice. Files of 22d16f27 and earlier have no descent, so each of their runs is such a line.

The descent is in the view, the status, the note and the checkpoint's header. It is an optional key there, so no stored format has a new version, and 22d16f27 opens the new files after an undo.

## A restore by mistake

It looks just like a deliberate one. `train.py` and any worker with a note first look for a live run, and join that. If the real run is out of reach, the stray takes the checkpoint's name, and the real run's last file stays beside it.
The real run's next save finds a file that gave it up, and has passed that file in step and in time. It records that it gives up the stray too. Each line has then given up the other, so `pull` exits with 5 and a restart waits for a person. A wrong clock there can only add or delay that wait.

This needs both runs to save to one place. A stray's file on a disk that the real run never saves to still wins a later restart.

## What it costs

- A run that a person restores now takes the checkpoint's name with its first save, where it had to catch up before.
- The header and the status grow by about 45 bytes, and 19 more for each line that was given up, of which the last 64 are kept.
- The machine that is to restore a job reads its checkpoint through twice more beforehand, for the checksum and for NaN. From a bucket that is one more download. Other machines read theirs only if that one has a flaw.
