# An expired worker trained on without limit

Subject: Operators. Rank 2. Fixed.

**Found by.** A reading of the project's own record, by a model.

**How it showed.** Its open connections were never judged again.

**Cause.** Certificates that were signed together end together, so ending them at that moment would end the run.

**Fix.** A week after the end, workers whose own certificates are valid close their links to it. Those that have expired
themselves do not, so a run whose certificates all lapsed keeps its state for a renewal.

**Cost.** A majority that has been expired for a week beside a valid minority stops the run, which must be renewed or
recovered.

**Test.**
`tests/ops/test_trust.py::test_a_valid_worker_hangs_up_on_one_that_expired_a_week_ago`
