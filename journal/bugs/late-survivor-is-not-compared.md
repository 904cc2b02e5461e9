# A survivor that came late to a recovery was not compared with the chosen state

Subject: States. Rank 2. Fixed.

**Found by.** An independent test of recoveries, by a model.

**How it showed.** A survivor with a flipped bit was paused during `recover`. It then stopped with `NotReproducible`, although two others held the right state. Two late survivors that agreed with each other outvoted the state that the operator had chosen with `--from`.

**Cause.** A survivor at the recovered step replays the new run without a pull. The run logs the root that it began from, but that was used only while the run was still at that step. Afterwards the survivor voted like any member.

**Fix.** The survivor compares its root with the logged one before it applies or reports anything. If they differ, it writes a rescue file, since the operator never saw that copy, and pulls. A run whose origin's trainer was behind has no such root, and its survivors are audited as before.

**Tests.** `tests/lab/simulator/test_ended_waits.py::test_a_late_survivor_with_a_flip_is_repaired`, and the test after it.
