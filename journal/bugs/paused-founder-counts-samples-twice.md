# A paused streaming trainer whose lease had ended founded again with steps that were dealt twice

Subject: Training. Rank 2. Fixed.

**Found by** an independent test of the fixes to training, by a model.

**How it showed.** A trainer paused after its last commit, and another, which had run out of batches, trained on its unsent ones. The first left and founded again, and up to 20 samples counted twice in a part.

**Cause.** [A second `found`](founding-again-drops-the-last-sync.md) added the late syncs to the model. A commit would also have dropped the unsent steps of a lease that had ended.

**Fix.** `found` drops them too, and starts from the synced weights.

**Cost.** None.

**Test.** `tests/torch/schemes/test_streaming_sampler.py::test_a_trainer_whose_lease_was_taken_back_founds_again_without_its_unsent_steps`
