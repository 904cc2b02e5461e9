# `recover` and `pull` took a last survivor's flipped state, although its own seal contradicted it

Subject: States. Rank 2. Fixed.

**Found by** a model's reading of the simulator's excuses. It happened in about one simulated run in 70, and the judge let it pass because no right copy was alive.

**How it showed.** A run lost its majority, and a bit flipped in the only survivor. `recover` started a run from that state with no question, and `pull` saved it over the checkpoint. A streaming run was not affected, since a part that fails its seal is never served.

**Cause.** [An earlier fix](suspect-standby-passes-for-sound.md) compared only a standby with its seal. Three more cases had the fact and did not use it:

- A trainer whose run had stopped for good.
- Any worker that had put its old copy back after a failed repair. The repair had forgotten the seal.
- A suspect survivor beside a mere copy of it. `pull` took two holders for proof.

**Fix.** The sidecar keeps the last root that its trainer gave, with a gradient or without, and a copy that is set aside keeps its own. A survivor that differs from that is listed as "may be damaged", unless two independent copies agree. `recover` then asks for `--from`, and `pull` saves it beside the checkpoint's name. The judge now fails a recovery that hides this.

A `pull` from a run that was still alive had the same fault, if its only member had yet to find the flip. A donor now says with its root whether its tensors differ from their seal, and a checkpoint refuses such a root. Plain values are not compared there, since a program may set them.

**What failed.** Comparing with the root from just after `apply` would have doubted every program that sets a plain value between steps, and would have missed a step that has no seal.

**Cost.** An unattended `recover` stops in those cases.

**Tests.** `tests/lab/simulator/test_contradicted_copies.py`, `tests/checkpoint/test_salvage.py`, and `tests/ops/test_suspect_survivor.py` on real workers.
