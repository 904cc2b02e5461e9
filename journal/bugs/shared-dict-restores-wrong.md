# A dict at two paths was restored with the last path's values at both

Subject: States. Rank 1. Fixed.

**Found by.** An independent test of states and joins, by a model.

**How it showed.** With `state = {"params": p, "target": p}`, a checkpoint with params at 30 and target at 20 was
restored as 20 and 20, with no error. A join ended in `NotReproducible`. The converse also held: a dict that `apply` had
put at a second path came back as two.

**Cause.** The merge filled our container once for each path that led to it. The encoded values do not say which paths
lead to one container, so it could not have done better.

**Fix.** A tree's description now names its twins: the groups of paths that lead to one dict, list or set. A load ties
the group's values so, pairs each of their containers with at most one of ours, and only then writes. See [what a load
keeps](../what-a-load-keeps.md) for the options.

After a load the tree is described again, and its values, strides and overlaps are compared with what was loaded.
`restore` also compares every array's bytes, and `transfer.pull` hashes the state once more. A join did that already.

**Cost.** The description's undigested part gains a field, which the earlier release ignores. A checkpoint without it
keeps our twins where the saved values are equal. `restore` of a tree reads the state and the file once more.

**Test.** `tests/state/test_sharing.py::test_a_load_follows_whatever_apply_has_shared_or_parted` plays 400 seeded
histories through a load, a restore and a repair's copy.
