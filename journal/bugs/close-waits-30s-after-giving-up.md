# After a notice, a streaming worker saved on time and then took 35 s to leave

Subject: Training. Rank 4. Fixed.

**Found by** an independent test of the fixes to training, by a model.

**How it showed.** A survivor with no majority saved 5 s after its SIGTERM, and left its `with` block after 40 s, too late for an upload.

**Cause.** Leaving waited 30 s for the due syncs, from the group that `commit` had just given up on.

**Fix.** It does not wait for them if its last wait was given up. `synced()` still raises if any were due.

**Test.** `tests/torch/test_notice.py::test_a_survivor_with_no_majority_saves_on_its_notice`.
