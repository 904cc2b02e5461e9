# A Slurm job went on waiting for a node that was back

Subject: Operators. Rank 3. Fixed.

**Found by** an independent test, by a model.

**How it showed.** Nothing ran on that node's port.

**Cause.** The silent node was put among the neighbors for the job's life.

**Fix.** The script itself waits until Slurm reaches every earlier node.

**Test.** `tests/deploy/test_slurm.py::test_a_job_in_a_hidden_partition_waits_for_an_earlier_node_until_that_is_back`
