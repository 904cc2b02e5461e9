# `recover` and `pull` took a standby's suspect copy in silence, once the members had died

Subject: States. Rank 2. Fixed.

**Found by** a model's reading of [an earlier fix](unheard-standby-keeps-a-flip.md), and shown in the simulator.

**How it showed.** Every member died, and the run was recovered from a standby's flipped copy with no question. There were four ways to get there:

- The standby differed from the only trainer's root, and was waiting for an audit.
- It had given way, its pull failed, and it put the old copy back.
- It lagged, and the bit flipped at a step whose check it skipped. The next check began a dispute that nobody was left to hear.
- The bit flipped after the last member's death.

**Cause.** The standby knew of the dispute, or held the root that its copy should have, but told the operator neither. [An earlier fix](disputed-standby-becomes-the-run.md) covered only members that leave in good order.

**Fix.** Its status carries both. Unless two independent copies agree, `recover` lists it as "may be damaged" and asks for `--from`, and `pull` saves it beside the checkpoint's name.
It stays on offer, since against one trainer's word it may be the right one.

**Cost.** An unattended `recover` stops in those cases.

**Tests.** `tests/lab/simulator/test_contradicted_copies.py`, and `tests/ops/test_suspect_standby.py` on real workers.
