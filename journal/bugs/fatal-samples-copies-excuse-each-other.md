# Under DiLoCo, a silently fatal sample in short epochs cost 20 workers and more

Subject: Training. Rank 3. Fixed.

**Found by** an independent test, by a model. In 4 of 18 runs on 150 samples, the sample had not been given up when the test ran out of its 24 workers.

**Cause.** Where leases span epochs, the sample is out in several batches at once. Other epochs waited for a suspect only if a death had been traced to it among few batches, or if no other worker had died.
Under a long lease neither held. So each epoch's copy killed workers, and those deaths looked like preemptions, which earned the other copies more attempts.

**Fix.** Other epochs wait once a batch has two strikes, whether from one traced death or from two silent ones. If it is sound, that costs only time.

These are eight runs each on the sampler alone, with six epochs of 150 samples, batches of 4, leases of 12, and each worker replaced at once:

| other epochs wait | deaths among 3 workers | among 5 | `skipped`, of 900 |
| --- | --- | --- | --- |
| As before | 6 to 26 | 14 to 24 | 7 to 23 |
| After three silent deaths | 6 to 10 | 4 to 14 | 10 to 23 |
| **After two** | 4 to 8 | 6 to 10 | 10 to 24 |

A few more samples are skipped, since the sound ones of a convicted batch are left out of more epochs. With five workers and replacements five steps late, all workers died at once in 5 of 8 runs before, and in none now.

**Test.** `tests/data/test_quarantine.py::test_the_copies_of_a_silently_fatal_sample_in_short_epochs_do_not_excuse_each_other`
