# Without a sampler, the repair of one part dropped the unsent steps of all

Subject: Training. Rank 1. Fixed.

**Found by** a reading of the project's own record, by a model.

**How it showed.** A value was changed in one of a streaming worker's four parts. After the repair, sound parts had 15 of its 18 to 20 steps.

**Cause.** Any damage made the trainer start again like a joiner, although a flip in the synced weights need never reach the model.

**Fix.** While a part is damaged, the trainer reads no synced weights. The repair is then [a missed sync](../work-through-a-pull.md) of every sound part.
It still starts again if the model was given that part since its last check, if frozen weights or plain values were damaged, or if its state differed from the group's. It has then trained on damaged weights.

**Cost.** Before a repair in a run without a sampler, the worker checks its parts and copies their weights, as before any pull. The damaged part's own work has [its own entry](repair-drops-some-unsent-work.md).

**Test.** `tests/torch/schemes/test_work_through_a_pull.py::test_a_repair_costs_only_the_damaged_parts_work`.
