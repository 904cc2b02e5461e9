# A lone streaming worker kept a flipped plain value

Subject: States. Rank 2. Fixed.

**Found by** a reading of the project's own record, by a model. The tests below then showed it on real workers.

**How it showed.** A bit changed between two steps in the outer momentum, or in the sampler's state. A lone worker trained on with it in silence, and a pair stopped.

**Cause.** [Plain values are free](../one-rule-for-changes.md#plain-values), since a program may assign them. But no program assigns the outer state's or, under streaming, the sampler's.

**Fix.** Those values get a digest with each seal, which is compared before each offer, update and save. A worker that finds a change is repaired from any other copy, and a lone one stops. A declared block may still change them.

To seal all the plain values would have been one line. But they include each frozen tensor's `requires_grad`, which an evaluation may change for a while.

**Cost.** The digest is taken only while [fewer than two others could outvote the worker](../proof-by-parts.md), about four times a step. A larger group's votes find such a flip a step later, as before.

**Tests.** `tests/outer/test_flipped_values.py`
