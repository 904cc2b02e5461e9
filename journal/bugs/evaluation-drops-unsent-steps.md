# Without a sampler, an evaluation erased a round of used steps

Subject: Training. Rank 1. Fixed.

**Found by** an independent test, by a model.

**How it showed.** Three streaming workers evaluated for 2, 4 and 4 s, and 118 of the 210 steps before that were missing from up to a third of the parts. A worker whose step spanned over 16 syncs lost 47% of all its work.
Under plain DiLoCo, a pause of 4 s cost the 80 steps before it.

**Cause.** A trainer that had prepared no offer for a sync took the group's weights in place of its own. Only with a sampler did it keep its work.

**Fix.** It now keeps the work in both schemes, adds what the group has done meanwhile, and offers it at the next sync, with a round's weight at most. A held worker still drops it.
A step that spans more syncs than a trainer may prepare for takes the parts that have waited longest, or the same ones could be left out in every round.

**Cost.** A trainer that misses syncs holds a copy of those parts' weights until its next commit, as it did with a sampler. In a long pause that is 2 bytes for each parameter under streaming, and 4 under plain DiLoCo.

**Test.** `tests/torch/schemes/test_kept_work.py::test_without_a_sampler_an_evaluation_costs_no_finished_step`.
