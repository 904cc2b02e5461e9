# `sys.exit(0)` deleted the file of a step that had reached nobody

Subject: Operators. Rank 2. Fixed.

**Found by** a model, in the [table of conditions and endings](../own-copy.md). It was not played on real processes.

**How it could show.** The last member exits with its worker open, while its standbys still lack its last step. After `close`, a rescue file stays. After `sys.exit(0)`, none did, so that step was lost if the sidecar was killed while it sent the updates.

**Cause.** The file for a bad exit status was written first. The step then counted as saved, and the status 0 deleted the file.

**Fix.** The standbys are looked at first.

**Test.** `tests/worker/keeping/test_endings.py::test_a_file_is_left_exactly_when_the_copy_may_be_the_last`
