# An outer setting that was taken out of the program stayed in force

Subject: Training. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** After a restore or a handover, `outer_rate=0.25` still applied though the program no longer named it, and nothing was logged. Plain DiLoCo without its `outer` kept a momentum of 0.9 at any size of the group.

**Cause.** Keeping the saved value was meant for checkpoints of 028297a, whose defaults were other ones.

**Fix.** A value that the saved run's program named, and this one does not, goes back to the default. Checkpoints of 028297a keep theirs.

**Test.** `tests/torch/schemes/test_outer.py::test_a_restore_takes_the_programs_momentum_or_else_the_default`.
