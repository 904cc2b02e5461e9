# A run that was recovered from a joiner waited for that joiner's dead witness

Subject: Group. Rank 3. Fixed.

**Found by** fresh seeds of the simulator: 2600001307 and 2600020529 at fb584e8a.

**How it showed.** A verified joiner was paused and dropped. It replayed, and every member died while it compared its state with theirs. The run was recovered from it, took no step, and showed health.
Its `join` would have raised a minute later, with the run's only copy.

**Cause.** It waited for the step that a witness had named, or for a witness. Neither wait ended when the run became its own.

**Fix.** Both do. A copy from which the run starts needs no witness.

**Cost.** None.

**Test.** `tests/lab/simulator/test_ended_waits.py::test_a_joiner_stops_comparing_its_replay_once_the_run_is_recovered_from_it`
