# Training waits for a checkpoint that the donors' budgets cannot hold

Subject: Views. Rank 4. Open.

**Found by** a model's comparison of the manual's pages. One says that training goes on during
`pull`.

**Cause.** A checkpoint is of one step. It may use [free memory](checkpoint-stops-training.md), but
not beyond a budget, so the donors stay at the step. Refusing it would be worse.

**Narrowed.** The donors of a streaming run now keep the step by [copy on write](../copy-on-write.md), which takes a few parts.
A state that every step rewrites has to be held whole somewhere, so for that nothing is left to try.

**Test.**
`tests/known/test_views.py::test_training_does_not_wait_for_a_checkpoint_under_a_small_budget`
