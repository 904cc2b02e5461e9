# Under DiLoCo, `skipped` can count samples that were trained on

Subject: Training. Rank 4. Fixed.

**Found by** an independent test of the clients, by a model, in 5 of 13 runs. 028297a did not show it in 11.

**How it shows.** With three epochs and a sample that raises, 4 or 5 samples were in no update, and `skipped` was 6. No sample is lost.

**Cause.** A lent batch is counted with the bans that hold when it is reported, and it may have been trained on whole before them.

**Fix.** A batch's samples are fixed, and those left out are counted, when it is lent. That was once turned down, because a worker would train on a sample that had since proved
fatal. A lease that holds such a sample now ends, so the batch is dealt again without it. The reports need no new field.

**Test.** `tests/data/test_quarantine.py::test_a_sample_that_is_banned_after_it_was_trained_on_is_not_counted_as_skipped`
