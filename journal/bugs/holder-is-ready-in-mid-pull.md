# A holder answered `/ready` in the middle of its pull

Subject: Operators. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** It answered 200 with 7 of 46 MB, so a rolling update could stop the next copy.

**Cause.** Any figure from the trainer counted as a state, and a holder reports its step from every `apply`, a rolling pull's too.

**Fix.** `/ready` goes by the donor, which knows whether a whole, verified state is published. The step is reported only after the first publication.

**Cost.** A worker is not ready while it pulls its whole state again.

**Test.** `tests/ops/test_metrics.py::test_a_worker_with_figures_is_not_ready_until_it_holds_the_state`
