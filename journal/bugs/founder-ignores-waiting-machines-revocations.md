# A restored run accepted a name that its waiting machines knew to be revoked

Subject: Operators. Rank 2. Fixed.

**Found by** a model, while it looked for a remedy to [an older file's lack of a revocation](lone-older-file-lacks-revocation.md).

**How it showed.** A job was restarted from a checkpoint that was older than a revocation, on a machine that had missed it.
The other machines had the entry and were waiting for that founder, but the revoked worker could join until one of them did.

**Cause.** Revocations travelled only between workers, and a machine that waited refused the request for them.

**Fix.** A waiting machine answers that request. A worker that founds from a checkpoint exchanges lists with its
neighbors while it looks for a live run, so a silent one costs no more time than before.

**Test.** `tests/ops/test_trust.py::test_a_founder_first_takes_the_revocations_of_the_machines_that_wait`
