# Each sync costs the trainer time for every part

Subject: Training. Rank 4. Open.

**Found by** an independent test, by a model.

**How it showed.** A step of one model took 23 core-ms with 100 parts, 92 with 1,000 and 360 with 10,000, although its sync got smaller.

**Cause.** `Memory.plain` lists every part's median as plain values, which the state encodes one by one, several times in each sync.

**Remedy, not built.** Packing them, as the standings are, gave 32 ms for 92. It changes the state's bytes, so it needs a step in upgrades.

**Test.** `tests/known/test_pacing.py::test_the_plain_values_that_a_sync_encodes_do_not_grow_with_the_parts`.
