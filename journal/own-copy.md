# One owner of the worker's own copy

**Problem.** About 40 bugs concerned notices, rescue files or last copies, and many were one more way to end that left no file.
A review of 87b1b0e9, by a model, traced that to the design. The engine asked for a rescue file in nine places, each behind its own mix of flags.
`Rescue` decided again whether to write, and `Backup` whether to copy. None of it could run without a process and a disk, so each test covered one
ending, and the simulator had an imitation of its own.

**Design.** `Keeper`, in `worker/keeping/rules.py`, has no I/O and no clock. It holds the arrays' condition, the state from before a repair, and the
reasons for a file. Its methods are events, and it answers with actions: set aside, put back, drop, write or delete. One driver carries them out.

| | 87b1b0e9 | now |
| --- | ---: | ---: |
| Classes and modules that decide to copy, put back, write or delete | 5 | 1 |
| Places in the engine that ask for a rescue file | 9 | 0 |
| Callers of the functions that write one | 9 | 2 |
| Flags that together say what the arrays hold | 5 | a condition, and whether a repair is under way |
| Fields of `Engine` | 53 | 28 |
| Lines of `engine.py` | 906 | 433 |
| Files of the adapters that use the core's private members | 12 | 0 |
| Lines of all the files concerned | 1,739 | 2,471 |

The five were `Engine`, `Rescue`, `Backup`, `handover.save` and the simulator's worker. The code grew, by the actions' types and by the constructors and imports of
more files. The aim was fewer places that decide, and not fewer lines.

The engine's other jobs went to files of their own:

| file in `worker/` | job |
| --- | --- |
| `engine.py` | Puts the parts together, and hands out the effects. |
| `driving/runner.py` | Steps through a flow, and pauses it for a notice. |
| `driving/fetching.py` | Pulls, and asks witnesses. |
| `driving/parting.py` | Works out how the program has ended. |
| `keeping/arrays.py` | Holds the state and its `apply`, and all that reads them. |
| `keeping/watch.py` | Watches a wait that no notice can end. |
| `controls.py` | Is what adapters may ask for. |

`Engine._connect` starts all that needs no state, and `Engine._take` all that does. So a worker can be connected before its arrays exist.

**Options.**

| question | option | verdict |
| --- | --- | --- |
| The form of the rules | `on(event, now)` returns a list of actions, as the review sketched. | An ending depends on answers that cost something, such as who stays after the leave, or whether the seals still match. Each would need a state between the question and its answer. |
| | **Generators that yield actions, as in `worker/life/`.** | An ending reads from top to bottom. |
| The conditions | Include outvoted and damaged, as the review did. | They are verdicts, and hold together with any other condition: an outvoted state is also being loaded. |
| | **Say only what the bytes are.** | The verdicts stay in the life, which the keeper reads. |
| Locks | One around every event. | A write waits for the next published step, so a step that waited for the lock would never end. |
| | **One around the events that touch the replaceable file.** | No event within a step takes it. |

Two things stay outside. `Custody` is part of the life, and says when a repair begins, fails or is proven, which are the keeper's events.
And `saving/rescue.py` still thins out the files of a worker's earlier starts, since that needs their contents.

**What it found.** `tests/worker/keeping/test_endings.py` plays 27 histories of a copy with nine endings, four kinds of company and three outcomes of the last save,
in under a second. To write the rules down in one place, and that table beside them, showed three bugs:

- [An error between a step and its check left no file](bugs/error-before-a-steps-check-leaves-no-file.md).
- [A repair could put a later state back as an earlier step](bugs/late-copy-is-put-back-as-an-earlier-step.md). The simulator's imitation had hidden this.
- [`sys.exit(0)` deleted the file of a step that had reached nobody](bugs/good-exit-deletes-the-heirs-file.md).

To test the tests, each branch of the rules was switched off in turn, and each term of a condition dropped. The pure tests first caught 109 of those 143 changes.
With more tests they catch 148 of the present 165.

**In the simulator,** each worker has the same keeper. The imitation became a check: a refused repair must leave the very bytes that it began with. A worker that fails
with the only verified copy must also leave a file. That check first failed in 2 of 200 seeds, both for a newcomer whose `join` had not yet returned. A failed join is
promised to leave no trace, so those are exempt. Then 1,200 further seeds passed.

The simulator has no signals, threads or checkpoints of a worker's own, and answers who stays from the truth. So the tests on real processes all remain.
