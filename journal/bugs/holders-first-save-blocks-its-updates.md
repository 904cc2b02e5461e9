# A holder's first save could keep it from applying any update

Subject: Operators. Rank 2. Fixed.

**Found by** the test suite, as one timeout in 20 runs under load.

**How it showed.** A holder applied nothing for as long as its bucket stalled. That came again in 1 of 168 runs.

**Cause.** Only a standby's save lets updates pass, and a holder became a standby when its own thread first ran. `hold` saves
at once, so the save could come first.

**Wrong guesses.** The test's threshold was thought to need too many updates, and was lowered. It needed 11, which took 2 to 6 s.
The count of the backlog was suspected next, and had [a fault of its own](holder-misjudges-its-backlog.md).

**Fix.** A holder is handed to its caller only once it is a standby.

**Test.** `tests/outer/test_holder_storage.py::test_a_holder_keeps_up_while_its_bucket_takes_no_data` holds that thread back, which gave the same timeout.
