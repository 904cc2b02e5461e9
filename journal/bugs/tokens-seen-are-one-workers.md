# `Trainer` counted only its own worker's tokens

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test of the connectors, by a model.

**How it showed.** `num_input_tokens_seen` was 384 where two workers had trained on 768, in the logs and in checkpoints.

**Cause.** `Trainer` sums it over its processes, and each worker is one.

**Fix.** Each commit tells its tokens, and the group adds up those of its contributors. `total_flos` [followed](total-flos-is-one-workers.md).

**Cost.** A program that counts tokens sends 12 bytes more in each step.

**Test.** `tests/torch/integrations/test_shared_states.py::test_a_trainer_counts_the_groups_tokens`
