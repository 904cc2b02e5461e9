# Each orderly leave began a sum in stripes again

Subject: Group. Rank 3. Fixed.

**Found by** an independent test, by a model, on real processes.

**How it showed.** Twelve of twenty streaming trainers got SIGTERM, one every 0.65 s. One step lasted until the leaves paused: 4.6 to 5.8 s, with seven plans. With a replacement for each leaver, it took up to 11.9 s.

**Cause.** The leader removed a leaver at once, even if its values were in the running sum. The next plan opened cold edges, and took longer than the gap to the next leave. A leader that left also handed the lead on with any record, and its successor began again.

**Fix.** A leaver whose values are in the sum stays until that step is decided, and a leader among them keeps the lead. After 3 s it goes anyway, so that it is gone within its notice.

**What failed first.** With a time for each leaver, a sum of over 3 s was ended by each in turn, and one step took 9.2 s and ten plans on busy cores. Now all go with the first.

**Figures,** on four cores: the longest step took 2.1 and 2.3 s, with at most two plans. With replacements it took 4.3 and 4.8 s on cores that were 86 to 99% busy, with at most three.
The rest is the cold edges of each step's new owners, since a contributor's loss [still voids all open slots](../fixed-roles.md#what-was-not-built). Since the new pacing, the case without replacements has taken 2.7 to 3.3 s on busy cores, with two plans.
A sum that takes over 3 s can still begin again every 3 s while leaves keep coming.

**Cost.** A leave in the middle of a sum takes up to 3 s longer.

**Tests.** Those with `leavers` in `tests/lab/simulator/test_steps_end.py`.
