# One decider for how a worker starts

## The problem

Whether a starting worker joins, founds or waits was decided by four loops: `Waiter` for a closed list, `Election` after
a handover, `should_found` for a person's word, and `_Entry` around them. Each polled the neighbors in its own way, and each
had clauses against the others. About 45 bug entries of one release concerned them, and the worst had one form: one path
founded past an objection that only another path knew. The next features would each have added a fifth loop.

## The design

`rules.decide(facts)` returns one action, and reads no socket, file or clock, which `lint-imports` checks. The runner is the only
loop. A rule cannot found by itself. It returns a `Right`, and `rules._found` turns that into `Found` only after a look that began
with the right in hand. The action carries the used-up note, which the runner stores only if the stored note is still the one that
the rules read. Otherwise it asks them again.

The majority's vote and the closed list remain two rules, in `by_vote.py` and `by_list.py`, because their safety arguments
differ. The wire, the note and the public API are unchanged.

| question | places before | after |
| --- | ---: | ---: |
| Loops that ask the neighbors until something is settled | 5 | 1 |
| Other calls that ask them once | 6 | 0 |
| May this worker found now? | 4 | 1, from 4 sources of a right |
| Is this live run one to join? | 5 | 1, with the vote's clause in its own file |
| Where is a note used up for a founding? | 2 | 1 |
| Servers on the worker's port | 2 | 1 |
| Modules that read a clock | 4 | 1 |
| Tables for the whole process | 4 | 2 |
| Lines, in the files that were replaced | 1,135 | about 1,600 |

The lines grew, although the review that asked for this expected a saving. The facts and the actions are now written down, which takes
275 lines, and no rule could be dropped. `take-over` and `recover` are operators' commands, and keep their own single look. A pull that
finds no founder yet still retries by itself, since it decides nothing.

Two tables stay. `should_restore` returns only a boolean, so its choice has to wait somewhere for `found`. And `restore` returns only a
step, so [the state's ancestry](bugs/fresh-model-displaces-a-checkpoint.md) does too.

| option | verdict |
| --- | --- |
| Only six actions: join, vote, claim, found, wait and refuse. | Two more were needed. `Load` must run on the program's thread with the port closed, and a `Look` takes part in nothing. |
| A generator for each call, as `worker/life/` has. | Its place in the code would be hidden state, which the port's answers also depend on. With facts, a test can begin anywhere. |
| Ask the rules again after every single answer. | A founding could then come of half of the answers. Only a join ends a look early, through `rules.wants`. |
| One rule for the vote and the list. | The vote is safe with a minority silent, and the list only with nobody silent. |
| Keep the note's format in `ops/`. | The sidecar and the operators' messages use it, so `ops/` imports `start/notes.py` against the layers. That is the one listed exception. |

## What changed in behavior

- A forced worker in a closed job no longer [spins between two loops](bugs/forced-worker-spins-beside-another-run.md).
- The two loops had a voter each, so what one had heard was forgotten on the way to the other. There is now one.
- A note that is removed while a founder looks ends that start with an error, on every path.
- A bad `size` or `step` is refused before anything is asked or loaded.

## The check

`tests/start/` plays the real runner, notes and checkpoints on a seeded clock, against a model of the group. It fails a story that has two live
runs, or goes back unasked, or drops an operator's choice, or does not train again once everybody is back. Stories now also come without a
closed list, and with crashes before and after each renaming or deletion of a file: at random in long stories, and at each one in turn in short ones.

Others cut links and name rival founders. The crashes found [one bug](bugs/crash-drops-a-forced-undo.md). They do not cover a power cut that loses
a synced write, or a crash of the first founder before any checkpoint exists.

The first 3,000 seeds of the closed stories passed before the change and after it. Of the new kinds, about 1,200 stories were played. Three failed for
faults of the modelled operator, which were mended.

To see what the check is worth, 15 safeguards were taken out, one at a time:

| fault | caught by |
| --- | --- |
| No votes are needed. There is no last look. Silence passes for an answer. A script's `found` overrules its note. | Stories, as a second run. |
| The handover's copies are overlooked. A person's choice is not stored. | Stories, as going back unasked. |
| A founder never passes its role on. | Stories, as a job that never starts. |
| A used force is forgotten. | A crash at one write, as a dropped choice. |
| A force never lapses. | One story in 68, so it is left to `test_notes.py`. |
| A worker votes twice. A used note is kept. A claim is not confirmed. A machine votes after it has yielded to a claim. Later checkpoints do not end a vote. | No story in 50 or more. Each has a test of its own. |
| A closed job stays in a vote that is over. | No story. It costs `founder_wait_s`, after which the restart goes to the list. |

`tests/start/test_planted_faults.py` keeps the first eight. The stories miss the others because a second safeguard covers each in all but a narrow race.
A worker that has voted twice, for example, must also be cut off from the first founder before it can join.

## Room for two more rules

- **Fresh trainers that found from holders' votes** are a fifth source of a `Right`. Their facts exist: such a trainer has no `voter`, and the
  holders' ballots come in its `sight`. It needs a `Load` that pulls from a holder, and a clause in `answering.listens`.
- **A pull that begins before the program has called `join`** can build a `Runner` and ask the rules once. A `Join` with no members means that no
  handover is pending. That reads one file, and asks nobody.
