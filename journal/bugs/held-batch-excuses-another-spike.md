# A held batch excused a spike on the worker that checked it

Subject: Training. Rank 1. Fixed.

**Found by** an independent test under faults, by a model.

**How it showed.** A spike of 428 times the usual size, just after a handover, counted in four syncs in a row. In another check, samples had counted 120 to 159 times in one part.

**Cause.** Neither record was kept, and two runs of such jobs did not show it again. So each way for an outsized offer to count was staged, and three were real:

- [A worker's first offers](first-wild-offer-passes-after-a-handover.md). With 100 times the rate, its first steps counted in the first few parts, by 100 and 200, until it was held. That fits the samples.
- [A spike or a wrong rate on another worker](spike-releases-a-wild-worker.md) raised the median for a round.
- The batches of an earlier spike are marked, and a mark excused whatever else was in the checker's offer. A second spike there counted in full, with no warning, in just those parts that lacked the marked batch. That fits the four syncs.

The samples' figures also fit [the 160 tries of a bad batch](last-bad-batches-take-long.md), so that was staged too, on 22d16f27 and on 488ae38e. Batches with a NaN in one part's gradient were dealt 154 times, and ones that
ruined one part's weights about 30 times. No sample counted twice in any part. Nor did any in [the main job under faults](../the-main-job-under-faults.md). With the record gone, the first offers remain the likely cause and not a proven one.

**Fix.** A mark excuses an offer only if no unmarked batch in it had a gradient over eight times the marked ones'. The norm was already computed, to find what is not finite.
A marked batch that comes to the same worker again is believed, since it may be what makes the next gradients large.

A second fault on the very batch that is marked, or one that leaves the gradients alone, still passes up to eight times the mark. The first is [exactly what a rare sample looks like](screening-sees-only-sizes.md).

**Tests.** `tests/torch/schemes/test_excuses.py` and `test_wild_joiners.py`.
