# The checkpoint for a preemption could not be resumed

Subject: Connectors. Rank 1. Fixed.

**Found by.** An earlier test of the connectors, by a model.

**How it showed.** With `enable_jit_checkpoint` and a limit of 1, it replaced the only one that could.

**Cause.** That path calls `_save_checkpoint` and not `on_save`, where Swarmfill's file was written.

**Fix.** `_save_checkpoint` writes it. Any worker may write then, and those at one step claim the work. `train(True)`
passes over the empty folder that a kill leaves on that path.

**Cost.** None.

**Test.** `tests/torch/integrations/test_trainer_alone.py::test_a_checkpoint_for_a_preemption_resumes`
