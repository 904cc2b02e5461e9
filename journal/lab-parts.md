# A workload in which a skewed part shows

A rolling join applies updates to some parts while others are still arriving. Its typical bugs leave one
part a step behind, a step ahead, or advanced with another step's rate. The first workload could show the
first two. It could not show the third, since a step depended on the update alone.

## The common state

| option | why not |
| --- | --- |
| Derive the rate from `update.step` | Then nothing reads the common state, and a joiner that loaded it wrongly still steps rightly. |
| Keep the rate in a small common array | Closer to a real optimizer, but the bytes by source no longer add up to `state_bytes`. The worker's own tests cover common arrays. |
| **Two plain values, each advanced from its last value** | Chosen. An error in either persists, and shows in the next step's probes. |

A skipped step applies the identity map, and does not return early. Otherwise one step in eight would be
free, and the times of dense runs would be flattered. A defective `apply` is wrong on skipped steps too, so
that a newcomer is never proven by luck.

The checker now computes other states from the same updates, so a history carries a version, and an older
one is refused. Judging it would have reported every state as wrong.

## What can be judged in a partial step

Nothing: streams are writing the other parts, so the trainer may not read them. A digest for each part
would make a record grow by 16 bytes a tensor, and the checker recompute each part at each step, only to find
earlier what the end of the join shows anyway. The maps are bijections, so a skew does not heal. A partial step
records one bit for each part, from which the fault tests see that no landed part was given up.

That left a gap. The whole hash after a join runs in the background, and is dropped if a reload overtakes
it. With a large state, a joiner that was admitted with a wrong part and mended by the next audit would have
passed. The probes, of which every tensor has one, are now hashed and recorded before the first gradient is
offered. The first `apply` had to wait for that hash already.

A fall back to one part is a violation, because it too hides a skew: the last check fails, the second pull is
right, and only time is lost.

## What a partial step costs

Milliseconds at 1 GB, the least of nine, on a busy machine of 32 cores. The scopes are random sets of 10%,
50% and 95% of the tensors.

| | whole, before parts | whole | 10% | 50% | 95% |
| --- | ---: | ---: | ---: | ---: | ---: |
| sparse, 600 tensors | 8.3 | 6.1 | 0.7 | 2.4 | 6.3 |
| sparse, 20,000 | 6.5 | 6.2 | 0.8 | 4.5 | 7.0 |
| dense, 600 | 51 | 41 | 8 | 26 | 33 |
| dense, 20,000 | 51 | 43 | 37 | 100 | 77 |

A sparse step masks the same batches of probes as a whole one, so nothing is done for each tensor but to look
up its name. A dense step pays for each run of neighboring parts. The last row is its worst case, since a join
moves small neighbors together. It was 165 ms at 95% while threads also took the runs' short tails, and spent
their time handing over the interpreter lock.

## A corrupt donor of one part

In a small state the audit finds a flipped bit within a step, usually before the joiner has asked for that
part, so the plain scenario passes without any part being fetched twice. The test therefore makes the corrupt
member the only neighbor, and lets no step come.
