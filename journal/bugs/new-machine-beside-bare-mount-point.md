# On a machine that has never trained, the shipped job takes a bare mount point that is not in fstab for a new volume

Subject: Operators. Rank 2. Open.

**Found by.** The fix of the same mistake on a machine that has trained, by a model.

**How it showed.** Told to found, with its checkpoint a link into an empty folder, it begins at step 0. The checkpoints
on the volume are not harmed.

**Cause.** Nothing on that machine differs from the first founding of a run.

**What is fixed.** The job refuses a link into a folder that `/etc/fstab` lists and that is not mounted
(`tests/cli/test_operations.py::test_a_new_machine_begins_at_step_0_only_on_a_mounted_volume`).

**Why the rest has no fix.** With a volume that is mounted by hand, two machines hold the same files, mounts and
settings: a link into an empty folder, and `found`. On one the operator means a first founding, which works today. On the
other the volume was forgotten. Refusing every such link was tried, and refused the first.

**Test.**
`tests/known/test_operators.py::test_a_new_machine_does_not_begin_at_step_0_beside_a_bare_mount_point`
