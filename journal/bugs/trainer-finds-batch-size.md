# `auto_find_batch_size` ended in a bare error

Subject: Connectors. Rank 3. Fixed.

**Found by.** An earlier test of the connectors, by a model.

**How it showed.** The second try found a stand-in in the optimizer's place.

**Cause.** The worker stayed in its run between two tries.

**Fix.** A lone founder leaves and tries again. In a group it raises `ConfigError`, since a founder that began again
would split the run.

**Cost.** None.

**Test.** `tests/torch/integrations/test_trainer_alone.py::test_a_lone_trainer_finds_a_batch_size`
