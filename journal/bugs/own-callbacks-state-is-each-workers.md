# A joiner lacks the state of a program's own callbacks and registered objects

Subject: Connectors. Rank 2. Fixed.

**Found by.** A reading of the connectors, by a model.

**How it showed.** A callback that counts steps has a smaller count on a joiner, and the checkpoints that the joiner
writes hold that. By reading, Lightning's callbacks and Accelerate's `register_for_checkpointing` are the same.

**Cause.** A joiner replays steps without the loop, so no hook runs for them.

**Fix.** Each worker counts the steps that its hooks have run for. The first three ranks put that count and the states in the
note of each commit, and all do once those have fallen silent. The state with the most steps is replicated. A joiner
loads it just after its first commit, where the teller was when it read it, so the step's remaining hooks run once on both. To
mend running members in the same way [was undone](slow-writer-forgets-its-best.md). An entry that changes during a commit is a clock, or wraps the group's own
state, and is left alone. So are the tools' own callbacks.

**Options that lost.** Seeded state is copied at the join, and would miss the replayed steps. A state that is told only when a
joiner asks comes a step late, and the joiner may write that step's checkpoint. If all workers told, each record would grow
with the group.

**Cost.** A program with such objects has them read twice in each step, and each record grows by up to 6 KiB. An object that
is meant to differ by worker must be given as `seeded`. [Large states are not covered](large-hooked-state-is-each-workers.md).

**Test.** `tests/torch/integrations/test_hooked.py::test_a_joiner_has_the_state_of_a_programs_own_callback`
