# A paused writer that wakes, writes and dies at once can spoil another's save

Subject: Connectors. Rank 3. Open.

**Found by.** [The entry on the tools' checkpoints](../tools-checkpoints.md) foresaw it, and an independent test, by a model, showed it with the writes ordered by hand.

**How it showed.** A writer was taken for dead, and another saved to the same folder. The first wrote one file meanwhile, and was killed before it could say so. A resume read files of two steps.

**Cause.** A writer says that it is awake from another thread. That thread's wait has run out during the pause, so the gap is short, but nothing orders it before the next write.

**Fixed in part.** A save by a draft knows its hashes beforehand, so it checks its spare against them and begins again. The program's own saving code writes under the real name, and its files are hashed only afterwards.
Nothing tells the other writer's file from its own.

**Test.** `tests/torch/integrations/test_writers.py::test_a_draft_is_moved_in_again_if_a_woken_writer_has_spoilt_it_unseen` passes. `test_a_writer_that_wakes_and_dies_spoils_no_save_of_the_programs_own_code` is an expected failure.
