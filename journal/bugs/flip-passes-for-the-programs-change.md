# A flipped bit passed for the program's own change

Subject: States. Rank 2. Fixed.

**Found by** a review of the design of the [logged roots](../logged-roots.md), by a model.

**How it showed.** A program could change its frozen weights under streaming, and a worker with no other copy could change any state but the synced weights and their momentum.
A bit that flipped there gave the same bytes as such a change.

| the bit flipped in | what happened |
| --- | --- |
| a lone worker's state | The run went on from it, with one warning. That worker no longer checked itself, so its later flips needed a vote. |
| a state other than streaming's, just before `save`, or before a joiner copied the only proven member | The file or the joiner held it. |
| a frozen weight under streaming | Three workers repaired it when its turn came, a pair stopped, and a lone worker kept it. |

**Cause.** The worker sees the same memory whether a fault or its program wrote it, and it was left to guess.

**Tried.** A strict mode, in which every change outside `apply` is damage, stopped a real lone worker that lowered a rate between two commits. So it was not kept.

**Fix.** [One rule](../one-rule-for-changes.md): tensors change only in `apply` or in a declared block, and plain values, such as that rate, are free. No changed state wins, is saved, or is returned by a join.

**What is left.** A lone worker keeps a flip in a plain value between two commits, which [no design can tell](../one-rule-for-changes.md#plain-values) from an assignment. [Streaming's own values](streamings-values-are-not-sealed.md) are exempt. A flip in streaming's frozen weights [can reach offers](frozen-flip-reaches-offers.md) until it is next hashed.

**Tests.** The stories "a lone worker's seal" and "the only member's seal" in `tests/lab/simulator/test_self_check.py`, `tests/worker/test_editing.py`, `tests/torch/test_editing.py`, and `tests/outer/test_frozen_flips.py::test_any_other_copy_repairs_it_and_a_lone_worker_stops`.
