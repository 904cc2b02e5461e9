# After an upgrade, a closed job repeated the skip that 81ce9419 had made

Subject: Connectors. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** `Swarm(closed=True, skip_samples=400)` skipped 484 samples under 81ce9419, and saved. The same command under the new code restored by itself, and skipped 576 more.

**Cause.** A state with no [record of its last skip](unsaved-skip-is-forgotten.md) was read as one that had never had any.

**Fix.** Such a state does say how many samples it has passed over, and a skip passed over at least its count unless the data ended. The migration keeps that bound in the record, so it lasts through saves and handovers until the
next skip. A restore that nobody has ordered leaves out any skip within it. One that `found` orders always skips, since the count may be a new one.

**Cost.** Only the first new skip of such a run can be forgotten, if it is within that bound and the whole job is lost before any checkpoint has it. The founder saves at once, unless it has `saves=False`.

**Tests.** `tests/data/test_stored_mixtures.py::test_a_closed_job_does_not_repeat_the_skip_that_one_has_had` and the two after it.
