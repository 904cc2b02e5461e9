# On a machine that has never trained, the shipped job takes a bare mount point for a new volume

Subject: Operators. Rank 2. Open.

**Found by.** The fix of the same mistake on a machine that has trained, by a model.

**How it showed.** Told to found, with its checkpoint a link into an empty folder, it begins at step 0. The checkpoints
on the volume are not harmed.

**Cause.** Nothing on that machine differs from the first founding of a run.

**What was tried.** Refusing every link that leads nowhere closes it, and refuses a first founding that works today. The
operator would have to say which is meant, such as by the contents of `found`.

**Test.**
`tests/known/test_operators.py::test_a_new_machine_does_not_begin_at_step_0_beside_a_bare_mount_point`
