# A write through `.data` that every worker makes may never raise

Subject: Training. Rank 4. Limit.

**Found by.** An independent test of the connectors, by a model, which saw it once.

**How it shows.** Every loop moves a teacher through `.data` after its commit, and a worker joins late. Five runs had one to three members and 100 or 400 MB of frozen weights. In three of them a worker raised `NotReproducible` and named the teacher, before any gradient of the joiner's had counted. In one of those it was a member of a pair. In the other two the joiner was repaired until it had the members' bits, and nothing raised in 180 steps. One of those was compared step by step, and the joiner's teacher was the founder's in every step in which its gradient counted.

**Cause.** Each worker's seal shows the change, and it logs one warning. But if all have the same bytes afterwards, the audit accepts them. A joiner lacks the writes of the steps that it replays, which its first audit finds.

**Tried.** `SelfCheck.accepted` raised `NotReproducible` for every such change. Three programs ran as a pair for 40 steps.

| what both loops do through `.data` after `commit` | as it is | with the refusal |
| --- | --- | --- |
| Move a teacher | Both finish alike. | Both raise at the first write. |
| Clamp the weights | The same | The same |
| Merge an adapter into frozen weights and take it out again, which leaves a rounding error | The same | The same |

It was not kept. It ends every member of a run whose states are equal and right, and the last row is an ordinary evaluation. A root cannot tell it from the first. The remedy is `after_step`.

**Test.** `tests/known/test_adapter.py::test_a_teacher_that_the_loop_moves_through_data_is_refused`
