# How seldom a state can be hashed

## The problem

A state that is not streaming's is hashed three times in each step. A joiner hashed it 4.4 times after its last byte, which made a join of 300 MB a fifth slower.

## A member needs all three

Call them the *seal*, after `apply`, the *check* after the gradient, and the *look* before the next update. The aim is that no damaged state's gradient counts,
however few workers are left. Each hash closes a window that the others leave open.

| without | a bit flips | what follows |
| --- | --- | --- |
| the check | while the gradient is computed | The gradient goes with a sound root, and counts. |
| the seal | between `apply` and the check | The check has nothing to compare with. A lone worker trains on, and a pair cannot tell who is wrong. |
| the look | while the worker waits for the group | `apply` carries the damage into the next seal, where it passes for computed. |

With three or more trainers, the next step's vote would catch the last two. So we weighed dropping the look whenever an audit has shown several independent copies.
It was not built, for two reasons. Those copies may all leave within that step, and the look cannot be made up for, since `apply` has overwritten what it would have read.
And a worker's own `save` trusts its seal without any vote, so a flip during the last wait would reach the checkpoint. The wait is a large share of a step across regions.

A check that runs while the sum travels would keep all three, and take one off the critical path. It needs a second word from every member before a step is decided,
which costs a crossing in each step, and so pays only for states of several GB. Those train by streaming, whose parts are hashed [in the passes that read them](logged-roots.md).

## A joiner needs one, and two for each update

A joiner hashed its state again whenever any news came, in case an audit was waiting for its root. Its program has yet to run, and it gives no gradient.
The look before an update and the check before its first gradient find any flip before it can do harm, so those hashes only found it sooner. They are gone, unless the joiner is in a dispute or the run has been left to it.

An earlier trial also dropped the joiner's look before an update. That was not kept, since a joiner may become the last copy.

The seal is now taken while the group votes on the admission, if witnesses have vouched for the state and it rests on more than one member's word. In a trial that alone asked 20 ms sooner.
Both changes were played on 450 fresh seeds of the simulator. Every promise held, and the judge needed no new excuse.

These are ten joins of 300 MB with churn on stock hosts, on 32 cores (`lab generate --churn=0.8 --wave-ms 2100 --seed 74102`). 7fa002b4 also has a new puller, so they do not show these changes alone.

| ms | aim for the p95 | median; slowest |
| --- | --- | --- |
| 87b1b0e9 | | 623; 946 |
| 7fa002b4 | 600 | 672; **1,537** |
| 7fa002b4 with `prepare` | 400 | 403; **532** |

The time from the last byte to the end was 176 ms before and 175 after, so the saving was lost among the waits for updates and for the vote. The slowest join had its last byte at 1,428 ms, for a reason that was not traced.
In two more pairs the host was starved, and the unprepared joins of 7fa002b4 were the slower ones there too.

## Very many arrays

A join of 200,000 arrays of 64 bytes spent 3 of its 3.2 to 3.9 s on Python for each array. These are the shares of one profile before and one after, on busy cores.

| seconds | before | after | change |
| --- | --- | --- | --- |
| Noting which arrays were writable | 1.67 | 0.05 | One pass in bulk, with no token or callback for each. An array that is held gets no weak reference. |
| The first walk | 0.51 | 0.21 | It is in C, for any nesting, and calls Python for odd keys and errors. |
| Strides and flags | 0.42 | 0.07 | One native pass names the unusual arrays, and only those are looked at. |
| Specs and views | 0.29 | 0.18 | They are mapped in bulk, by type. |
| The whole join, without the profiler | 3.2 | 1.3 | |

On 32 idle cores, 87b1b0e9 took 2.33 s and 7fa002b4 took 1.36. In two more pairs the host was starved: 3.50 and 1.99, and 4.21 and 1.81. **The aim of 1 s is not met.**

What is left is about a dozen objects and five dictionary entries for each array, at 0.7 s, and then the donor's description of 12 MB, which is asked for only after the walk.
Going below 1 s needs a description that names no array, for a joiner whose layout already has the donor's hash.
