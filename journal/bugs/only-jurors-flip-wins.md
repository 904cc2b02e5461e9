# The only juror's flipped bit beats newcomers and a lone standby

Subject: States. Rank 2. Open.

Found by a census of the simulator's excused runs, by a model. A bit flips in a group's only juror. The others'
`apply` has never matched, or the only other is a standby, or they are away. They are stopped with their right
states, and the run goes on with the bit.

A flip [between `apply` and the next `commit`](only-jurors-flip-at-rest-wins.md) is mended for a state that is cheap to hash. What is left is one
during `commit` or before a run's first step, one of several bits, and one in a state that is on a GPU or is checked in spots.

For a flip inside `apply` no fix is possible. In one run the juror's `apply` gives X by a flip, and the newcomer's gives Y. In
another the juror's gives X rightly, and the newcomer is misbuilt. Every root before and after is the same in both.
Stopping the run would let one misbuilt newcomer end it. The other cases need more hashes of everything, at [this price](large-states-wrong-gradients-count.md) for a large state.
The simulator excuses them, and counts them.

Test: `tests/known/test_witness.py::test_the_only_jurors_flip_does_not_beat_a_newcomers_right_state`.
