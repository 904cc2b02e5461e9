# An observer's `follow` waited for ever in a run that had been restored

Subject: Operators. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it shows.** Every holder and worker is lost, and the run is restored at the same addresses. The evaluator neither yields nor raises, and its metrics say that the run has stalled.

**Cause.** It guarded its state like a standby, although no recovery can start from an observer.

**Fix.** While its run is stopped, an observer asks its neighbors every 5 s. If they are in another live run, and that has not called it over by the next look, `follow` raises `WorkerClosed`. The error says whether that run is related. It never moves by itself, since the steps that it yields could then go back or belong to another model.

**Test.** `tests/outer/test_waiting_holders.py::test_an_observer_says_that_another_run_has_taken_its_runs_place`
