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

- Within one run the later step wins. The only exception is the state from which a person began a line, which stands for that line.
- A line that was given up loses to the one that gave it up, at any step. If it is further, and also more recent than anything that the other line has saved or seen, it may have trained on, and a person must choose.
- Within a line, a state is later if neither its generation nor its step is lower. A later generation at an earlier step is a recovery behind a checkpoint, and only a person can choose.
- Between lines that know nothing of each other, the time and the step must agree, and the loser must not be a person's choice. Files of 22d16f27 and earlier have no descent, so each of their runs is such a line.

A descent that nobody has told is [recorded as unknown](bugs/pull-invents-a-descent.md). It gives up nothing, and wins over no other line.

The descent is in the view, the status, a donor's greeting, the note and the checkpoint's header. It is an optional key there, so no stored format has a new version, and 22d16f27 opens the new files after an undo.

## A restore by mistake

It looks just like a deliberate one, so every founding from a restored state first looks for a live run. `train.py`, and any worker with a note, then joins that. Any other program founds with a warning, and gives nothing up.
If the real run is out of reach, the stray takes the checkpoint's name. The real run's next save has passed that file in step and in time, so it gives up the stray in turn, and takes the name back.

## What failed

An independent test, by a model, broke the first version in five ways:

- A given-up line lost whatever it had done since, and only some foundings looked for a live run. A stray of three steps kept the checkpoint for good, and won the next restart. The wrong guess was that no clock should have any say. It now has one, but can only cause a wait there.
- What a run had given up was only in its checkpoints, so a crash before its first save brought an undone upgrade back. Each worker now stores it on entering, in its `handover_folder` or else beside its certificate.
- A handover's copy was restored however old it was, even when the checkpoint's volume was only missing. A save now leaves a mark beside the copy.
- A provisional note blocked a restore after all had died in a drain.
- A worker that was to undo an upgrade joined a run that another's script had just restored from it.

## What it costs

- A run that a person restores now takes the checkpoint's name with its first save, where it had to catch up before.
- A restored `found` first asks its neighbors, which takes 3 s if one is silent.
- The header and the status grow by up to about 130 bytes, and 19 more for each line that was given up, of which the last 64 are kept.
- The machine that is to restore a job reads its checkpoint through twice more beforehand, for the checksum and for NaN. From a bucket that is one more download. Other machines read theirs only if that one has a flaw.
