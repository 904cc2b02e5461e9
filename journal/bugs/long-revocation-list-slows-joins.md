# With 10,000 revocations, every join takes 4 to 10 s

Subject: Operators. Rank 4. Open.

**Found by** an independent test, by a model. With 1,000 a tiny join took 0.6 s, and with 10 it took 0.2 s. On busy cores, spreading the full list at once stopped a streaming run for 16 s.

**Cause.** Each reading of a worker's folder verifies every entry, and the lab's certificate anew for each.

**Remedy, not tried.** Verify each signer once, and an entry only when its name is met.

**Test.** `tests/known/test_status.py::test_a_process_verifies_each_revocation_once_at_most`
