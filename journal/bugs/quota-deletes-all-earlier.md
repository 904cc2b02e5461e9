# Over a quota, one `pull` deleted every earlier checkpoint and saved nothing

Subject: Operators. Rank 1. Fixed.

**Found by.** An independent test of checkpoints and recovery, by a model.

**How it showed.** Each allocation gave EDQUOT, and six files went one by one.

**Cause.** The free space does not show a quota, and the loop ran until no file was left.

**Fix.** Deleting stops once the draft's size has been freed in vain. That alone would still cost a timer one file at
each tick, so a `pull` deletes nothing if the quota grants not one more byte. A worker's own save may be the last copy,
and risks the one file. Writing over an earlier file in place lost: it would corrupt what a reader has open.

**Cost.** Under a quota that is exactly full, `pull` fails where one deletion would have helped. Where deleting frees
nothing, as under snapshots, [each pull still cost one file](failing-pulls-delete-the-history.md).

**Test.**
`tests/checkpoint/test_writers.py::test_a_quota_that_is_far_exceeded_costs_a_pull_nothing_and_a_save_one_file`
