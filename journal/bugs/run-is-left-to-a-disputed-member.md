# A run was left to a member whose copy differed from the logged roots

Subject: States. Rank 2. Fixed.

**Found by** an independent test of [the fix for standbys](disputed-standby-becomes-the-run.md), by a model. 22d16f27 has it too.

**How it showed.** A bit flipped inside the `apply` of a lagging stable standby, or of a dropped trainer, and the only other trainer left. `pull` saved that copy under the checkpoint's name, and a joiner trained on it.

**Cause.** Such a worker is a member, so the run did not end. It was left to that worker, whose own root then settled the dispute.

**Fix.** A member whose copy is disputed, and to which the run is left, withdraws it after each update that it still has to apply. Unless [other holders settle the dispute](../disputed-heirs.md), it then raises `NotReproducible`, and leaves the last step in a rescue file.

**Cost.** The run ends and must be restored, even if it was the departed trainer whose bit had flipped.

**Tests.** `tests/lab/simulator/test_disputed_heirs.py`
