# A join under either DiLoCo took longer the older the run was

Subject: Training. Rank 3. Fixed.

Found by an independent test of the adapter, by a model. The joiner stepped its schedulers once for each step of the run.

Each worker now keeps two marks of its schedulers' state, a round and 256 steps apart, as seeded state. A joiner or a restore whose
schedulers began alike starts from the last mark before its step. Setting `last_epoch` would be wrong for schedules that build on the last
rate. Replicating the schedulers would forbid workers whose schedules differ.

Cost: a few hundred bytes of seeded state. A worker with another schedule, a scheduler whose state dict is not plain values, and the first
restore of an older checkpoint still play the whole run.

Test: `tests/torch/schemes/test_inner.py::test_a_joiner_has_the_rate_of_its_schedules_without_playing_the_whole_run`, which counts the steps.
