# A disk that filled during `worker.save` could kill the trainer

Subject: Operators. Rank 2. Fixed.

**Found by.** A reading of the project's own record, by a model.

**How it showed.** A file system that copies on write may not honor a reservation, and a write to a mapping then raises
SIGBUS.

**Cause.** The save filled a mapping, as a pull does.

**Fix.** It writes through one buffer of 16 MiB, and computes the checksum on the way, which also saves a pass over the
file. For 1 GB on four busy cores of a virtual machine, four saves took 2.5, 2.6, 0.7 and 0.6 s before, and 0.8, 1.5,
1.0 and 1.0 s after, with the new check of the old file.

**Cost.** The copy to the file has one thread.

**Test.**
`tests/checkpoint/test_writers.py::test_a_disk_that_fills_during_a_save_is_an_error_and_no_signal`
