# The systemd unit deleted a worker's rescue file when the worker exited

Subject: Operators. Rank 1. Fixed.

**Found by.** An independent test, by a model, which read the unit beside the manual.

**How it showed.** A rescue file goes to `$TMPDIR`, or else to `/tmp` or `/var/tmp`. The unit has `PrivateTmp=yes`, so systemd
removes the last two when the service stops. The last copy of a state would have gone with the worker that saved it.

**Cause.** The unit did not set `TMPDIR`, though the Kubernetes manifest did.

**Fix.** The unit points `TMPDIR` at its state directory. Neither the fault nor the fix was run under systemd.

**Cost.** Temporary files that a killed program leaves behind now stay in `/var/lib/swarmfill`.

**Test.**
`tests/cli/test_operations.py::test_the_shipped_unit_keeps_rescue_files_across_a_restart`
