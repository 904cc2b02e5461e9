# A write through `.data` that every worker makes may never raise

Subject: Training. Rank 4. Open.

**Found by.** An independent test of the connectors, by a model, which saw it once.

**How it shows.** Every loop moves a teacher through `.data` after its commit, and a worker joins late. Five runs had one to three members and 100 or 400 MB of frozen weights. In three of them a worker raised `NotReproducible` and named the teacher, before any gradient of the joiner's had counted. In one of those it was a member of a pair. In the other two the joiner was repaired until it had the members' bits, and nothing raised in 180 steps. One of those was compared step by step, and the joiner's teacher was the founder's in every step in which its gradient counted.

**Cause.** A joiner lacks the writes of the steps that it replays, which its first audit finds. Once all have the same bytes and make the same writes, no audit sees a difference.

**Why it is hard.** The workers' states are then equal, and only the refusal is missing. To refuse every such write [would end programs that work](flip-passes-for-the-programs-change.md). The remedy is `after_step`.

**Test.** `tests/known/test_adapter.py::test_a_teacher_that_the_loop_moves_through_data_is_refused`
