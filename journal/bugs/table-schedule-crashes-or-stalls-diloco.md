# A schedule that is a table crashes a DiLoCo when it is made, or holds its trainers up

Subject: Training. Rank 3. Open.

**Found by** an independent test of the clients, by a model. 028297a did neither.

**How it shows.** With `LambdaLR(optimizer, table.__getitem__)`, `DiLoCo` raises a bare `AttributeError`. With a scheduler that holds a list of a million rates, the longest step took 4.6 s in place of 0.03 s, on busy cores.

**Cause.** To wind a scheduler back, and to start a joiner's late, the adapter keeps copies of its state dict. PyTorch cannot make one for a built-in method, and a table is copied value by value.

**Not tried.** Such a scheduler could be wound forward only, as at 028297a, but it would then keep a later rate after a restore, in silence. `lambda step: table[step]` avoids both faults.

**Test.** `tests/known/test_training.py::test_a_schedule_may_be_a_lists_own_lookup`, which is expected to fail, shows the crash.
