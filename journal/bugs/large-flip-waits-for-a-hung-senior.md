# A flip inside `apply` stops steps while a long-serving member hangs

Subject: States. Rank 3. Limit.

**Found by** an independent test, by a model.

**How it shows.** Steps stop for 8 s in the simulator, and stopped for up to 21 s in real runs.

**Cause.** Such a worker has no right [seal to vote with](flip-beside-hung-juror-stops-steps.md), so the step waits for the hung member's root.

**Mended.** A flip at rest in a large state did the same. [Every state is now sealed](large-states-wrong-gradients-count.md), and that gap is under 3 s.

**Why the rest stays.** The leader sees a silent senior, one member with one root and the others with another. It sees the same when the others run another program. Going on sooner was built, and used that program's gradients.

**Tests.** `tests/lab/simulator/test_large_states.py::test_a_flip_beside_a_hung_senior_stops_steps_for_under_three_seconds`. `tests/known/test_states.py::test_a_flip_inside_apply_beside_a_hung_senior_stops_steps_for_under_three_seconds` is expected to fail.
