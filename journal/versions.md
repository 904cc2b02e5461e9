# Parts have versions

## The problem

A sync of streaming DiLoCo writes one part in a hundred, and the core did not know that. Each step waited for every copy that a donor had under
way, and no copy could begin during `apply`. All shards of a part had to be copied at one step, so several donors had to be caught in the same
400 ms. A joiner's replay stopped at every step until all parts in flight had landed, each step voided all of its hashes, and a joiner that was
one step behind was of no use to another. This was found by reading the code, since neither the lab nor the simulator had such a state.

## Who says what an update touches

| option | what is wrong with it |
| --- | --- |
| Find out, by hashing after each step | That is the cost which is to be avoided: 27 GB in every step. |
| Find out, by protecting pages | It does not see a GPU's memory, and takes a fault for each page written. |
| The leader's record names the parts | The leader is a sidecar, and only the program knows what an update means. |
| `apply` returns what it wrote | That is too late. The locks and the joiner's waiting are decided before it runs. |
| **A function of the update and the common state, asked before `apply`** | A program can be wrong. See below. |

A joiner has the common state of every step that it replays, so it gets the same answers as the members, and the records need no new field.

## What a version is on the wire

The first plan was to label each shard with its version, and to rewrite the joiner in terms of versions. That needs all workers to agree on
every version, also after a restore, a recovery or a change of layout.

A label is instead **a step at which the bytes are current**. An order names a step, and a donor can fill it for as long as the part's version is no
later than that step. The joiner keeps a shard for as long as no update that it has applied since touches the part. So a worker that does
not know a version takes the present step for it, which is always true and costs only a new copy. With no `touches` every version is the
present step, and the messages mean what they always did. The new fields are optional, so the transfer service keeps its version number.

Donors announce their versions once in each step. The alternative was to assume that a part is unchanged and be refused otherwise, which costs a
round trip for each part of a program that names nearly all of them.

## Locks

A step's window stays open through `apply`, for copies of the bundles that the update leaves alone. A tree is walked only when somebody reads it,
and walking it during `apply` would race with the program. So the window stays open only if that step's buffers had been found before, as they have
at any donor that is in the middle of a join. Descriptions, hashes and copies of the whole state still take turns with every step.

## A wrong claim

Suppose that a program writes part p at step 12 without saying so. A donor at step 12 labels p as current since step 5. A joiner at step 10 takes
it, and applies update 12 to it a second time. If the joiner had kept the hash from when p landed, that hash would **match** a member's fresh one, and
the joiner would be admitted with a wrong state. So it is not enough for the members to hash afresh: the joiner must too.

| state | hashes kept across steps | a join ends with |
| --- | --- | --- |
| `StreamingDiLoCo`, whose buffers only the library writes | On both sides | The roots in the log |
| A program's own `touches` | None | Fresh hashes of every part, on the joiner and on jurors |
| No `touches` | None | The same |

A program's own claim therefore never reaches the log, and nobody is ever repaired on its word. It gains the locks and the freer shards.
A wrong one makes the last check fail, and the join fetches those parts again or falls back to one step. The simulator plays such a program in a
sixteenth of its seeds, and a staged story fails if the joiner keeps its hashes.

A store of block hashes by version was built for donors and deleted again, since a worker's seals hold the same hashes.

## Checking against the log

The joiner hashes bundles as they land, in batches of a thirty-second of the state, since each hash walks the state. A bundle that the log
contradicts is fetched again only once the rest has landed, because a new sink would cut off the bundles in flight.

A step's roots reach the log with the next record, or after a second. Waiting for that would add up to a step to every join, and a lone founder's roots are not
logged early at all. So jurors are still asked, and answer from their seals without hashing. Whichever comes first decides.

- **One juror's word was taken at first,** if no other could be dialled. But a worker then has a second juror confirm it, and that one hashes its whole state.
  So such a joiner now waits for the log, for up to 2 s.
- **Nobody was avoided at first** if every donor had sent some of a wrong bundle, so the wrong donor could send it three times. A flip on the joiner's side looks
  the same, so no donor can be shut out for good. The joiner avoids as many suspects as leave it a donor, and tries the others next.
- **A shorter wait for jurors behind a NAT** was tried again for other states, and failed as before: see [that entry](bugs/first-joiner-behind-nat-waits.md).

`swarmfill pull` does not know the parts. A juror hashes the whole state for it, then checks every part against its seal, and gives the root of the seals too. If the log holds
that root for the step, the one answer decides, and the file's witnesses are the workers that the log names. So the last survivor of a group can still give a
confirmed checkpoint. `worker.save` names only its own worker, since a step's root is seldom logged while that step lasts.

`transfer/fetch/check.py` stays, for states without seals. It judges no member: it chooses whom a joiner fetches from next, and an audit compares the result.

## What it gains

No figure here is of a quiet machine: three cores of a shared one, loopback, one donor, 0.73 GB of streaming state, and three runs of each in turn. The newer commit also has the native passes
and the sampler's changes, so the gain of versions by themselves was not measured.

| | 3bb0b7c | with versions and logged roots |
| --- | --- | --- |
| transfer, s | 1.39 to 1.73 | 1.37 to 1.45 |
| from the last byte to the end of the check, s | 0.03 to 0.04 | 0.01 |
| training lost by the donor, s | 0.07 to 0.15 | 0.01 to 0.03 |

A plain join of 300 MB from two donors was timed in the same way, in five runs of seven joins each. The runs' medians were 447 to 604 ms with parts, against 462 to 558 at 3bb0b7c, and 474 to 620 ms
without, against 411 to 583. That is too noisy to show that nothing was lost. A first comparison had shown a steady loss of 100 ms, which shrank once the newer tree's stale bytecode was rebuilt: the sidecar starts during the join.
