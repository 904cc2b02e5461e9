# A joiner lacks the state of a program's own callbacks and registered objects

Subject: Connectors. Rank 2. Open.

**Found by.** A reading of the connectors, by a model.

**How it showed.** A callback that counts steps has a smaller count on a joiner, and the checkpoints that the joiner
writes hold that. By reading, Lightning's callbacks and Accelerate's `register_for_checkpointing` are the same.

**Cause.** A joiner replays steps without the loop, so no hook runs for them.

**What was tried.** Only considered. Copying a member's state at the join would miss the replayed steps, and the tally
would overwrite what is rightly one worker's, such as a timer. Objects that are given as `extra` and advanced in
`after_step` are right.

**Test.** `tests/known/test_connectors.py::test_a_joiner_has_the_state_of_a_programs_own_callback`
