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

**It rests at a step that the log has vouched for.** A step's root often comes only with the next update. So the copy holds that update
back until more news is behind it. A program that calls then waits for no step, and its own `apply` takes the last update during the vote.

**`join` moves the copy.** The adapter first checks the layout. It then drops its own untouched pages, and points its tensors at the
copy's. Frozen weights, and a state on a GPU, are copied one tensor at a time, and each is freed at once. The program's state is sealed, and must have
the copy's root. The stand-in's `apply` proves nothing of the program's. If the pull is still under way, the caller's thread goes on with it,
and writes each part of the model as it lands.

The prototype built the adapter on the copy's arrays in its constructor. Then `found`, `restore` and a second adapter would all have met a
state that another thread was writing.

A part may have lain in memory for a round since it was last checked. So each is hashed again during the first step, on a thread, and no offer is
made before that has ended.

**One reserve maps the state and then the model.** The founder notes the size of its trained weights if they are on its CPU, so a node of GPUs
maps none. The mapping replaces a zero by a zero atomically, and so goes on while the streams write. It used to stop when the first array was taken.

**One process prepares for a worker.** `prepare` does nothing where `LOCAL_RANK` is above 0. Otherwise the first to bind an abstract socket prepares.
The early sidecar listens on the worker's port, so it gives way to any other process that starts that worker, such as a launcher's child.
