# A rank that died inside `editing(undo=True)` spoiled the rescue file

Subject: Training. Rank 1. Fixed.

**Found by** an independent test, by a model.

**How it showed.** A lone FSDP2 worker on the CPU tried other frozen weights, and rank 1 was killed. Rank 0's rescue file was marked as damaged.

**Cause.** On the CPU a rank's rows lie in the state's shared memory, but only that rank had their old values.

**Fix.** Rank 0 also keeps a copy of those whole tensors during the block.

**Tests.** `tests/torch/test_editing.py::test_rank_0_puts_back_the_rows_of_a_rank_that_dies_in_the_block`
