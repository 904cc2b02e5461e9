# `prepare` pulls the state while the program imports

## Problem

A replacement's wait runs from its process's start to its first counted work. A program with a Hugging Face Llama spends 4 to 7 s on
imports, and a GPU node longer, while its links lie idle. Only then did the pull begin, into memory that nothing had touched.

A streaming run's state needs no PyTorch and no model, as a holder shows. A prototype pulled it as a standby, and was a member about 2 s
sooner. But a standby votes, promotes itself and counts as a survivor, and a program that has yet to import its model may never come.

## Options

| where the pull runs | verdict |
| --- | --- |
| In another process, into shared memory | Not built. It would not touch the program's interpreter lock. But shared memory has no huge pages by default, its first touch costs [over ten times as much](a-join-in-one-pass.md), and the state would stay there for good. |
| In another process, from which the program copies | Not built. It clears every page twice, and copies 27 GB after the imports. |
| On a thread of the program's process | Chosen. The bytes are moved by native threads, and only the planning needs the lock. |

| what the early copy is | verdict |
| --- | --- |
| A standby whose votes are filtered out | Not built. Its life would wait for audits that never hear it, and each new command would need a new exception. |
| A cache that does not follow the run, and that `join` reuses | Not built. Each sync outdates 1% of it, so a quarter would be fetched twice after 10 s. |
| A joiner whose pull has not ended | Chosen. The group already counts on such a worker for nothing, so it needed no new rule. |

## Decision

**The early worker stays a pulling joiner.** `worker/life/early.py` never verifies its copy in the life's sense. So it gives no root, says
that it is still pulling, offers other joiners only parts, and asks for nothing. The simulator fails a story in which it says anything else,
publishes a state or writes a file. Its sidecar keeps no handover note until the program calls.

**Anything unusual ends it,** and `join` then starts as it would have without. That covers a handover, a run with no member left, another
run, other settings, another model, and ten minutes without a call. Nothing has to be put back, since the program's state is first touched in `join`.

**The neighbors say which run to enter.** The first version trusted the copy until the run said something unusual. A killed run says
nothing, so a prepared worker [clung to a dead run](bugs/prepared-joiner-clings-to-a-dead-run.md) and skipped its checks against the next. Now `join` first
asks its neighbors for a description, through the same roster as any pull. It uses the copy only if they name the copy's run, and the program fits that description.

| option | verdict |
| --- | --- |
| End the early pull when its sidecar loses the majority | Not built. That takes seconds to notice, and a standby that calls within them returns with a dead run's state. |
| Fall back on an ordinary join if the admission fails | Not built. It waits a minute first, and a standby asks for no admission. |
| Keep links open for the question | Not built. It would save two round trips, and hold up to ten more connections for each loading worker. |
| Ask at the call | Chosen. It costs three round trips to the nearest neighbor. A pull that is still under way goes on meanwhile. |

A run that has lost all of the worker's neighbors while it loaded is no longer entered by way of the copy. An ordinary join would not find it either.

**It rests at a step that the log has vouched for.** A step's root often comes only with the next update. So the copy holds that update
back until more news is behind it. A program that calls then waits for no step, and its own `apply` takes the last update during the vote.

**`join` moves the copy.** The adapter first checks the layout. It then drops its own untouched pages, and points its tensors at the
copy's. Frozen weights, and a state on a GPU, are copied one tensor at a time, and each is freed at once. The program's state is sealed, and must have
the copy's root. The stand-in's `apply` proves nothing of the program's. If the pull is still under way, the caller's thread goes on with it,
and writes each part of the model as it lands.

**The admission comes before the model.** If the pull has ended, the worker is admitted first. Its sync thread then asks for the rank and the
lease while the model is written. A part that syncs meanwhile counts as missed, and so is written again before the first step goes into it.

The prototype built the adapter on the copy's arrays in its constructor. Then `found`, `restore` and a second adapter would all have met a
state that another thread was writing.

A part may have lain in memory for a round since it was last checked. So each is hashed again during the first step, on a thread, and no offer is
made before that has ended.

**One reserve maps the state and then the model.** The founder notes the size of its trained weights if they are on its CPU, so a node of GPUs
maps none. The mapping replaces a zero by a zero atomically, and so goes on while the streams write. It used to stop when the first array was taken.

**One process prepares for a worker.** `prepare` does nothing where `LOCAL_RANK` is above 0. Otherwise the first to bind an abstract socket prepares.
The early sidecar listens on the worker's port, so it gives way to any other process that starts that worker, such as a launcher's child.

## Figures

Seconds from the process's start, by `python -m benchmarks.real --joiner-cores 16`, on 32 quiet cores of an AMD EPYC virtual machine. The model is a Hugging
Face Llama on `meta`. [The manual](../docs/benchmarks.md#from-the-processs-start) has the latest series. An asterisk marks a run in which the host took cores away.

| 0.85B, in turn | membership | counted work | roofline |
| --- | --- | --- | --- |
| `slow`, with the old `prepare` (230a7448) | 10.6, 10.9, 10.2* | 11.9, 12.3, 11.7* | 5.1 |
| `slow`, with the early pull | 6.8, 7.1, 6.7* | 8.5, 8.6, 8.4* | 5.1, 5.3, 5.1 |
| `dense`, with the old `prepare` | 6.3 | 7.8 | 4.4 |
| `dense`, with the early pull | 5.4 | 6.9 | 4.2 |

| when each phase ended | 0.85B, `slow` | 0.85B, `dense` | 6.7B, loopback | 3B, untouched memory |
| --- | --- | --- | --- | --- |
| the first step is agreed | 0.94 | 0.98 | 1.00 | 1.82 |
| `import torch` | 2.28 | 2.67 | 3.43 | 3.73 |
| the last byte | 6.66 | 2.55 | 3.71 | 5.50 |
| the model | 5.47 | 5.34 | 6.46 | 8.33 |
| ... in a process that does not prepare | 4.12 | 4.30 | 4.43 | 5.46 |
| the admission | 6.71 | 5.43 | 6.59 | 8.40 |
| `join` returns | 6.72 | 5.52 | 7.03 | 8.62 |
| the first batch | 7.07 | 5.70 | 7.06 | 8.76 |
| the first commit | 7.40 | 6.04 | 7.48 | 9.12 |
| its work counts | 8.14 | 6.80 | 7.84 | 9.38 |

| each change by itself | before | after |
| --- | --- | --- |
| Admission first: from `join` to membership, 0.85B | 0.3 to 0.4, on busy cores | 0.05 |
| One set of threads writes the model: from the admission until `join` returns, 6.7B | 0.88* | 0.31, 0.44 |
| ... and 3B in float32 | 0.49 | 0.31 |

A set of threads for each parameter took three times as long as one set for all, for the same bytes. The reserve's share of the gain was not timed apart.
A LoRA of 3B copies its frozen weights in `join`, which took 0.52 s. Peak memory was 1.09 to 1.21 times the state and the model, as without an early pull.
Eight ranks took 1.54 times, which includes their eight interpreters.

## What stands in the way

[A later entry](join-targets.md) traces these further.

- **The imports are 0.8 to 2 s slower beside the pull,** and 2 to 3 s in untouched memory. It is hardly the interpreter's lock. In one profile on busy cores,
  the pull's two Python threads ran for 0.26 s until the last byte, and the main thread blocked only 324 times. But that thread waited 1.0 s for a core, and ran
  for 5.3 s where the whole start otherwise takes 4.3. So we take it to be the cores, caches and fresh pages that it shares with the streams. A fast pull could be
  slowed to end with the imports, but nothing says when those will end.
- **The pull begins after a second.** `import swarmfill` takes 0.45 s. Loading PyTorch's library then holds the interpreter's lock for 0.27 s, just as the first dials go out.
  The handshakes and two descriptions take the rest. Dialling before the rest of the package is imported could save about 0.3 s, and was not built.
- **The pull takes 0.6 s more than the packed bound** on `slow`, where it shares the links with the updates and begins with TCP's slow start.
- **A lease comes only with a step of the group,** which took 0.03 to 0.35 s after `join` returned. The first step takes 0.35 s more. On far links its offer then took 0.75 s
  to be applied, against 0.3 on loopback. An early copy cannot be lent batches, since it must leave no trace. The admission and the rank are still two requests.
- **With several ranks, rank 0 hands each part over through one window,** which took 0.9 s for 3B.

## What failed

Each ran once or twice on `slow`, where membership otherwise came after 6.7 to 7.1 s. The host took cores away in all of these runs, so they show only that no large gain is there.

| attempt | membership | verdict |
| --- | --- | --- |
| `prepare` waits up to 0.3 s for the first bytes | 6.5 | The pull ended 0.2 s sooner, and the imports 0.7 s later. It would cost every fast link. |
| A switch interval of 0.5 ms | 8.3, and 8.5 with the wait | The pull was no faster. |
| No garbage collection | 6.8 | The links set the pace here. Full collections take 0.6 s of the imports, so `deploy/train.py` suspends them. The library leaves the program's collector alone. |

## Tests

The simulator starts some joiners of guarded jobs early. Recorded loads on real processes killed the joiner or its sidecar, flipped a bit, or killed or cut off its donors at each
stage from the agreed step to the admission, beside handovers, recoveries and a restore. Their judge found no violation, and neither did that of [a repeat](join-targets.md#kills-at-each-stage).
