# On a machine that has never trained, the shipped job takes a bare mount point that is not in fstab for a new volume

Subject: Operators. Rank 2. Fixed.

**Found by.** The fix of the same mistake on a machine that has trained, by a model.

**How it showed.** Told to found, with its checkpoint a link into an empty folder, it begins at step 0. The checkpoints
on the volume are not harmed.

**Cause.** Nothing on that machine differs from the first founding of a run.

**Tried.** The job read `/etc/fstab`, and recorded whether the machine had ever trained. A volume that is mounted by hand defeats both.

**Fix.** The operator declares it. The job begins at step 0 only if the file `found` says `new`, and both guesses are gone.

**Test.** `tests/deploy/test_job.py::test_the_shipped_job_begins_at_step_0_only_if_it_is_told_to`
