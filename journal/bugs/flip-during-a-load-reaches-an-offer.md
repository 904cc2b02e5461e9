# A bit that flipped during a join or a repair reached an offer

Subject: Training. Rank 1. Fixed.

**Found by** an independent test, by a model.

**How it showed.** A streaming joiner verifies each part as it lands, and copies the synced weights into its model when all have come. A bit that flipped
in between was found only at that part's next sync. Until then the model trained with the bad value, and the worker offered the other parts.
One such offer had a scale of 1.25, where a sound one had 0.019.

**Fix.** Every copy into the model is noted, and those parts are checked before the next offer is staged. A joiner's first commit therefore hashes its synced state once.

**Test.** `tests/outer/test_flips.py::test_nor_from_a_model_that_was_given_it_after_a_load`
