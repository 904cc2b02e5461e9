# An array that gained an earlier path was no longer loaded in place

Subject: States. Rank 1. Fixed.

**Found by.** An independent test of states and joins, by a model.

**How it showed.** After `state["best"] = experts[1]`, a restore left the program's own `experts[1]` at its first
values.

**Cause.** An array is named by its first path, and a load kept only the arrays whose names the group had.

**Fix.** Arrays are matched by all their paths. That alone is ambiguous where the program built a placeholder at `best`,
or built one array at two paths that have since parted: either of ours could be the one that it refers to. So the donor
also names the paths that `apply` has rebound, and our object stays at one that it has not. The same hint decides which
of two overlapping arrays is replaced once `apply` has untied them.

The first version let each worker derive that list from its own past. A joiner then told other paths than its donor, as
an older property test showed, so a load now takes the list over.

**Cost.** A load of a state that has grown decodes its values once more.

**Test.** `tests/state/test_sharing.py::test_what_apply_has_left_at_its_path_stays_the_programs_own`
