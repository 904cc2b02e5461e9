# Starting the metrics server froze the sidecar for a lookup

Subject: Group. Rank 3. Fixed.

**Found by** an independent test of networks, by a model. With a silent name server, the worker was
evicted a second after each join.

**Cause.** The server was built on the event loop, and Python's HTTP server looks up its own name
when it binds.

**Fix.** It is built on a thread, and skips that lookup.

**Test.** `tests/ops/test_metrics.py`
