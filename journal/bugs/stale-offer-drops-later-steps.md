# Plain DiLoCo sent a slow worker's stale offer, and dropped its later steps

Subject: Training. Rank 2. Fixed.

**Found by** an independent test, by a model. Without a sampler, the faster workers paused near a round's end. The slow one lost 20 of its 35 steps, although `commit` had called each of them used.

**Cause.** It had stopped short and made an offer. The round then took longer, so it went on, but kept that offer. The round closed in the middle of a later step, and the old offer was sent. A worker whose offer has counted keeps nothing.

**Fix.** Without a sampler, a step that makes no new offer forgets the last. If the round then closes, all of the work goes out with the next.

**Test.** `tests/torch/schemes/test_kept_work.py::test_steps_that_follow_an_early_offer_are_not_dropped_with_it`
