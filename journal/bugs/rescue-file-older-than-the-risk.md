# The last worker tried a suspect batch with an old rescue file, or with none

Subject: Training. Rank 1. Fixed.

**Found by** an independent test, by a model.

**How it showed.** A survivor wrote its file at step 2, and died on the other's batch at step 98. A worker that had restored that file alone died on the same batch, and left no file.

**Cause.** The file was written once, when a worker saw its last companion die. But the sampler keeps a suspect from the last worker until its epoch ends, and a suspect outlives a restore.

**Fix.** The only member writes the [file](../rescue-file.md) afresh before each row of batches that have cost another worker.

**Limit.** The last worker's own death is in no file, so it does not count against the batch. A run that is always restored alone dies on that batch each time, and loses nothing. Found it with company.

**Tests.** `tests/worker/test_rescue.py::test_what_the_survivor_has_trained_alone_is_saved_before_it_tries_the_others_batch` and
`tests/torch/test_rescue.py::test_a_worker_that_has_seen_no_death_writes_one_just_before_a_suspect`
