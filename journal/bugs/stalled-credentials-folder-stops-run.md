# A stall of the credentials' file system stopped the group

Subject: Operators. Rank 3. Fixed.

**Found by.** An independent test of checkpoints and recovery, by a model.

**How it showed.** No step was taken for as long as it lasted.

**Cause.** The sidecar's event loop read the certificate and looked at the list, twice a second and at each connection.

**Fix.** One thread does both, a look at a time.

**Cost.** An entry that another process has saved counts within half a second, and not at once.

**Test.**
`tests/ops/test_trust.py::test_the_event_loop_never_reads_the_credentials_folder`
