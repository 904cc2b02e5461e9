# Commands run by root under a strict umask locked the service out of its credentials

Subject: Operators. Rank 2. Fixed.

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** After `cert install` the worker could read neither its renewal nor the run's certificate, and said
nothing.

**Cause.** Public files took the caller's umask, and a failed read was ignored.

**Fix.** They get mode 644 whatever the umask, and a certificate that cannot be read is warned of once.

**Cost.** None.

**Test.**
`tests/ops/test_trust.py::test_public_files_can_be_read_by_the_service_under_a_strict_umask`
