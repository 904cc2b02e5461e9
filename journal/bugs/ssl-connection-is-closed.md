# A peer's death printed "SSL connection is closed"

Subject: Views. Rank 4. Fixed.

**Found by** an independent test, by a model. It came from uvloop, and named nobody.

**Cause.** When TCP ends with no goodbye from TLS, uvloop warns of further writes for a turn or two
before it tells the protocol. Nothing shows that state from outside.

**Fix.** A filter drops that one warning, for this package's writes alone. The first guess was to
stop writing in `eof_received`, which uvloop does not call in this case.

**Test.** `tests/net/test_link.py::test_writing_to_a_peer_that_has_just_died_logs_nothing`
