# A streaming standby that gave up its wait for batches reported step 0

Subject: Training. Rank 4. Fixed.

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A standby with the last copy got a notice, and `wait` gave it a worker so that it could save. `worker.step` was 0, where it should have been 228. The file and the weights were right.

**Cause.** The step was taken from the group only after the first batches had come.

**Fix.** A worker that gives up that wait takes the step of the group's weights.

**Test.** `tests/torch/test_notice.py::test_a_standby_with_the_last_copy_saves_on_its_notice`
