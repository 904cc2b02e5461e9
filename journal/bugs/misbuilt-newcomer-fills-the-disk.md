# A misbuilt newcomer left a rescue file at every restart

Subject: Operators. Rank 3. Fixed.

**Found by** reading the code, by a model. At 3bb0b7c it wrote no file.

**How it showed.** A newcomer whose `apply` differs stops with `NotReproducible`, and keeps its state in a rescue file, since that may be the right one.
Under a supervisor that restarts it, the files filled the disk.

**Fix.** If a worker's `apply` has never matched the group's, only its first and its latest file of a run stay.

**Test.** `tests/worker/test_self_check.py::test_a_misbuilt_newcomer_keeps_only_its_first_and_its_latest_file`
