# Without a sampler, a flip just after missed syncs cost all parts their unsent steps

Subject: Training. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** A bit flipped in a streaming worker's synced weights, near the end of a long step in which it had missed syncs. All four parts lost their unsent steps, up to 74. No value was wrong.

**Cause.** The trainer added the missed syncs to its model with no check of the part, and left that to its next offer. Damage that was found meanwhile might have reached the model, so it started again.

**Fix.** Without a sampler, `take_missed` checks the part's weights under the same lock as it reads them. The model gets nothing from a damaged part.

**Cost.** That hash moves from the next offer to the merge, so a trainer that merges twice before an offer hashes twice. A run with a sampler is unchanged.

**What is left.** The check still comes later for a part that has no seal of its own, for one that is read in the moment between a sync and its seal, and for one that overwrites the model. These belong to [the open entry](slow-repair-drops-the-rounds-work.md).

**Test.** `tests/torch/schemes/test_work_through_a_pull.py::test_a_flip_beside_the_merge_of_missed_syncs_costs_no_other_work`
