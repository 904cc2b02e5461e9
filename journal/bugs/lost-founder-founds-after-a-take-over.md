# A lost founder that returns after a take-over can start a second run

Subject: Operators. Rank 2. Open.

**Found by.** Reading the code, by a model.

**How it shows.** A handover's founder is lost before it starts, and `swarmfill take-over` names another. If the first is then started with its folder while the new run is down or out of reach, it founds from the handover's step. Workers that restart may join it.

**Cause.** It sees what every founder sees: a note that names it, and nobody who answers.

**So far.** `take-over` rewrites its note if the two share a `handover_folder`. It also yields to a next run that has lost its majority, which it used to overlook. Otherwise the manual says to delete its folder.

**What would close it.** A founder would need promises from a majority of the old members, kept on their disks. Workers that wait for the next run do not listen yet, and a founder could then no longer start while most labs are late.

**Tests.** `tests/cli/test_handover.py`, with an expected failure.
