# A replacement's work counted in no sync for up to 64 steps

Subject: Training. Rank 3. Fixed.

**Found by** an independent test of a large streaming run, by a model.

**Cause.** It was dealt the batches of workers that had gone, which the coming parts had carried already. So it had nothing to offer to those parts.

**Fix.** A new lease begins with one fresh batch. That is in every part's next offer, so the worker counts in each sync of its first round, and the returned batches follow at once.
At the very end of the data there is no fresh batch, and it counts only in the parts that lack what is left.

**Test.** `tests/data/test_carrying.py::test_a_replacement_offers_to_every_part_although_it_is_dealt_what_others_have_half_sent`
