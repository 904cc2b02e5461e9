# While the founder gave no gradient, every other was thrown away

Subject: Group. Rank 1. Fixed.

Found by an independent test of the group, by a model. The founder called `commit(None)` at every step, and
300 of 300 updates had no contributor.

Only a juror could set the gradients' length, and a seat takes a gradient that was used. Jurors that gave
`None` also counted against a change.

A worker that gives `None` now has no say. If no juror has a gradient, the first length is the commonest among
the members whose state is known to be right. Letting those change a length too lost: one misbuilt newcomer
could then take the run whenever the only juror skipped a step.

That went [too far](idle-jurors-let-one-wrong-length-end-all.md) at first, and it has [a price](misbuilt-newcomer-sets-the-first-length.md).

Tests: `tests/group/test_selecting.py::test_the_others_set_the_first_length_if_no_proven_member_has_a_gradient` and
`test_the_length_belongs_to_the_run`.
