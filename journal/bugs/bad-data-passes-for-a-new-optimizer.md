# A worker with bad data was excused as having a new optimizer

Subject: Training. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** Beside three trusted trainers on a converged model, one worker's labels went bad. It was held back once, cleared two syncs later, and then counted in full. The loss was 20 to 45 times worse.

**Cause.** The excuse of 79525475 looked only at the rate, and lasted for as long as the offers stayed large.

**Fix.** A claim also tells the size of the worker's gradients. Bad data makes even those on the group's own weights large, which a new optimizer does not, so such a worker is not excused.

**Cost.** Two bytes for each sync in a note, so a group step carries at most 12 syncs, where it carried 14.

**Test.** `tests/outer/test_new_optimizers.py::test_bad_data_does_not_pass_for_a_new_optimizer`
