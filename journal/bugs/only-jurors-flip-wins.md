# The only juror's flipped bit beats newcomers and a lone standby

Subject: States. Rank 2. Open.

Found by a census of the simulator's excused runs, by a model. A bit flips in a group's only juror, as in a
founder before step 2. The others' `apply` has never matched, or the only other is a standby, or they are
away. They are stopped with their right states, and the run goes on with the bit.

The same roots come about if the juror is right and the newcomers are misbuilt, so any rule is wrong in one of
the two. Stopping the run would let one misbuilt newcomer end it. The cases in which [the order of two
roots](../first-root.md) tells them apart are mended. The simulator still excuses the rest, and counts them.

Test: `tests/known/test_witness.py::test_the_only_jurors_flip_does_not_beat_a_newcomers_right_state`.
