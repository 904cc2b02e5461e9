# A passing shortage of memory ended a sidecar that was sending or accepting

Subject: Group. Rank 1. Fixed.

**Found by** the project's own test of a shortage on every member, which failed once on busy cores with "its sidecar failed: out of memory".

**Cause.** A sidecar's allocations wait for memory, but only those that go through Python or `zeroed`. A link's buffer of sealed bytes came from `realloc`, and its session from OpenSSL, and both raised at once. Every member runs the same program, so such a shortage can end them all.
That failure did not recur in 60 runs, and its message did not say where it was. These were the only allocations that we found to raise so in a running sidecar, and each did when it was tried alone.

**Fix.** They wait too, as does the reading of a peer's certificate. The message now names the function and the line. If OpenSSL runs short within a record, the link is reset and dialled again, as before.

**Test.** `tests/worker/test_shortage.py::test_a_sidecars_links_wait_for_memory_too`
