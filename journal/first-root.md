# The first root of a step

[Logged roots](logged-roots.md) have replaced the second hash that this entry chose. A state that has had two roots still votes with the first.

## The problem

A copy that one juror gave at this very step may differ from that juror's root. One of them has a flipped bit, and the roots alone do not say which.

| order | right |
| --- | --- |
| The copy is taken, the bit flips, the juror hashes. | The copy |
| The juror hashes, the bit flips, the copy is taken. | The juror's root, which it no longer holds |

The audit took two copies for right and one for wrong, whatever the order.

## The options

| option | what is wrong with it |
| --- | --- |
| No vote for a copy of this step | It gets the first order wrong. |
| The juror hashes again, and its new root counts | In the second order all then agree on the flipped bit. This was the first fix, and the case on real processes still failed with it. |
| The sidecar notes the first root that passes through it | A large state's root is hashed early and sent late, so the order of arrival is not that of hashing. |
| **The juror hashes again, and a state that has had two roots votes with the first** | One more trip up the trees, only when a copy differs from its donor. |

Nothing but `apply` and a load may change a state. So a worker whose root changes in between knows that it is spoiled, which needs no majority. It is outvoted
together with the copies of its later root. If the juror's new root is unchanged, and a copy still holds the very root that the juror vouched for, then the copy's came first.

- One repeat for each step was not enough, since a copy can come after it. The record names the roots that it was called for, and any new one calls another.
- Two workers that come to the same later root are not spoiled. Separate flips do not agree, so their program changed the state alike.
- A rolling join is checked part by part, and has no whole root from its donor. One such copy alone still loses to the juror.
- A recovered run is the same case: its first root is the one that the operator was shown.

## When nobody holds the first root

The step waits as it does in a tie, for a hung member or a dropped one that may have it. The spoiled juror vouches for no pull meanwhile. If nobody is left to ask,
everybody stops with `NotReproducible` and keeps its state. Before, the run trained on with a bit that it could have known to be wrong.

## What is left

A step that is decided before the copies land never hears them. The only juror's flip then meets the other copies at the next step, where the
[old doubts](wrong-states.md#what-no-design-can-decide) apply.
