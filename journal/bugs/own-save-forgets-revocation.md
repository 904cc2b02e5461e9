# `worker.save` left the run's revocations out

Subject: Operators. Rank 1. Fixed.

**Found by.** An independent test of certificates and networks, by a model.

**How it showed.** A run that was restored from that file let a revoked key in.

**Cause.** Only the sidecar hears of a revocation, and the trainer wrote its own list.

**Fix.** The sidecar passes each entry to its trainer. Reading `revoked.json` again would not have covered a folder that
cannot be written.

**Cost.** None.

**Test.**
`tests/ops/test_trust.py::test_a_workers_own_save_carries_the_revocations`
