# A write through `.data` that every worker made might never raise

Subject: Training. Rank 4. Fixed.

**Found by.** An independent test of the connectors, by a model, which saw it once.

**How it showed.** Every loop moves a teacher through `.data` after its commit, and a worker joins late. Five runs had one to three members and 100 or 400 MB of frozen weights. In three of them a worker raised `NotReproducible` and named the teacher, before any gradient of the joiner's had counted. In one of those it was a member of a pair. In the other two the joiner was repaired until it had the members' bits, and nothing raised in 180 steps. One of those was compared step by step, and the joiner's teacher was the founder's in every step in which its gradient counted.

**Cause.** Each worker's seal showed the change, and it logged one warning. But if all had the same bytes afterwards, the audit accepted them. A joiner lacked the writes of the steps that it replayed.

**Tried.** `SelfCheck.accepted` raised `NotReproducible` for every such change. Three programs ran as a pair for 40 steps.

| what both loops do through `.data` after `commit` | as it is | with the refusal |
| --- | --- | --- |
| Move a teacher | Both finish alike. | Both raise at the first write. |
| Clamp the weights | The same | The same |
| Merge an adapter into frozen weights and take it out again, which leaves a rounding error | The same | The same |

It was not kept then, since the last row is an ordinary evaluation, and the program had no way to say so.

**Fix.** [Now it has](../one-rule-for-changes.md). The first two rows go into `after_step` or `editing()`, and the last into `editing(undo=True)`. Outside those, each raises at the first write.

**Test.** `tests/torch/test_editing.py::test_a_teacher_that_the_loop_moves_through_data_is_refused`
