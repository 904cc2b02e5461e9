# Workers with other samples under the same indices are not found out

Subject: Training. Rank 2. Open.

Found by a reading of the project's own record, by a model. Only the data set's length is compared. A digest of a few samples would differ
between sound workers whose augmentation or decoding does. No fix was built.

Test: `tests/known/test_training.py::test_a_worker_with_other_samples_under_the_same_indices_is_refused`, which is expected to fail.
