# The number of earlier checkpoints only ever rose

Subject: Operators. Rank 3. Fixed.

**Found by.** An independent test, by a model.

**How it showed.** With three holders on a slow disk, each round of saves raised it by one, and so did each kill in mid-save.

**Cause.** A writer that was given no `--keep` kept as many as there were. There is one too many from another writer's link until its thinning.

**Fix.** Each file records how many its writer kept. The present count still holds, but only up to the highest such number among the files. Files of earlier releases record none, and each of them counts. To take the last recorded number alone lost, since it reopens [the borrowed number](borrowed-keep-deletes-history.md) and [the forgotten one](save-deletes-kept-checkpoints.md).

**Cost.** One optional key in the header. A count that has already risen stays until a `pull --keep`, and it can rise by one more while all earlier files are of 0.6.0.

**Test.** `tests/checkpoint/test_late_saves.py::test_writers_that_die_before_they_thin_do_not_raise_the_number` and `test_a_higher_number_outlasts_a_file_from_elsewhere`
