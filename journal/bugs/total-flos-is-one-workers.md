# `Trainer`'s `total_flos` was one worker's

Subject: Connectors. Rank 2. Fixed.

**Found by.** A model that read what [the fix for tokens](tokens-seen-are-one-workers.md) admitted.

**How it showed.** A worker counted 866,304 operations where the group had done 1,299,456, and checkpoints held that count.

**Cause.** `Trainer` sums it over its processes, and each worker is one. A repeated batch counted too.

**Fix.** Each commit tells its operations with its tokens, and the group adds up those of its contributors.

**Cost.** Each `Trainer` sends 20 bytes in each step, where only one that counted tokens sent 12.

**Test.** `tests/torch/integrations/test_shared_states.py::test_a_trainer_counts_the_groups_operations_also_after_a_resume`
