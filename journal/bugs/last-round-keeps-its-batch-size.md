# After a restore with a new batch size, streaming's last round comes in short batches

Subject: Training. Rank 4. Limit.

**Found by** an independent test, by a model. With batches of 128 in place of 64, 100 of the first 251 were short.

**Why it must stay.** Each of those batches had reached other parts of the model, and a batch has one gradient. To join two would count
a sample twice or never in some part. [All other batches are joined](restore-cuts-batches-into-scraps.md), and a drained handover leaves none of these.

**Test.** `tests/data/test_new_settings.py::test_a_new_size_applies_to_the_leased_batches_and_leaves_none_of_one` bounds their number.
`tests/known/test_training.py` has the expected failure.
