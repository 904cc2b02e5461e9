# `pull` overwrote a kept file through a link

Subject: Operators. Rank 1. Fixed.

**Found by.** An independent test of checkpoints and recovery, by a model.

**How it showed.** `FILE` was a link to `release.safetensors`, which then held the newest step.

**Cause.** Every link was followed.

**Fix.** A link is followed to a file of the same name, to none, or to one that says it was saved through a link under
its present name. Any other link is replaced. Going by the name alone lost, since a link to a new name on a volume would
have worked once. A file that a link in the folder leads to is never thinned.

**Cost.** A new, optional key in the metadata. The rule was
[refined](direct-pull-cuts-link-to-volume.md) for volumes.

**Test.**
`tests/checkpoint/test_writers.py::test_a_link_never_costs_a_file_with_a_name_of_the_users_own`,
`tests/checkpoint/test_writers.py::test_a_link_to_a_volume_is_followed`
