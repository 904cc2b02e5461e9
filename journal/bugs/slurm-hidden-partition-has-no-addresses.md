# In a hidden partition, Slurm workers had no addresses

Subject: Operators. Rank 3. Fixed.

**Found by** an independent test, by a model.

**How it showed.** Each was `:7400`.

**Cause.** `sinfo` leaves such partitions out.

**Fix.** It is given `--all`, and an empty address ends the script.

**Test.** `tests/deploy/test_slurm.py::test_a_job_in_a_hidden_partition_waits_for_an_earlier_node_until_that_is_back`
