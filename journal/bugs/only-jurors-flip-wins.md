# The only juror's flipped bit beats newcomers and a lone standby

Subject: States. Rank 2. Limit.

Found by a census of the simulator's excused runs, by a model. A bit flips in a group's only juror. The others'
`apply` has never matched, or the only other is a standby, or they are away. They are stopped with their right
states, and the run goes on with the bit.

A flip [between `apply` and the next `commit`](only-jurors-flip-at-rest-wins.md) is mended for a state that is cheap to hash. What is left is one
during `commit` or before a run's first step, one of several bits, and one in a state that is on a GPU or is checked in spots.

For a flip inside `apply` no fix is possible. In one run the juror's `apply` gives X by a flip, and the newcomer's gives Y. In
another the juror's gives X rightly, and the newcomer is misbuilt. Every root before and after is the same in both.
Stopping the run would let one misbuilt newcomer end it. The other cases need more hashes of everything, at [this price](large-states-wrong-gradients-count.md) for a large state.
The simulator excuses them, and counts them.

**Tried** for the other cases, in staged stories with a whole state and with one in parts.

| change | what it mends | what it breaks |
| --- | --- | --- |
| The juror hashes again at the verdict. | A flip during `commit`, beside a standby | The newcomer is still stopped, and every audited step takes one more hash. |
| The same, and it pulls if its root has changed. | That flip beside a newcomer too | A lone worker took 1 step in the next minute, where it takes 40. Nobody can serve it. |
| The founder hashes as the run starts. | A flip before the first step, beside a newcomer that pulled in parts | A founder that sets its state up before its first `commit` is never looked at again, and a later flip then stopped its standby. Nor is it known yet whether a hash is cheap. |
| A change of several bits counts too. | A flip of two bits | The very same story is a program's change of two bits, which is then undone. |

None was kept.

**Since then** every worker checks itself ([logged roots](../logged-roots.md)), which mends a flip at rest of any size in a small or guarded state, during `commit` too. A flip inside `apply` cannot be decided. The juror goes on, and the newcomer writes its state to a rescue file.

**A founder that waits for others** now takes its root before any of them can copy it, whatever the state's size, and again before `found` returns. No program runs in between, so a change is damage.
An earlier copy repairs it, and with none everybody stops before the first update. That costs two hashes at a founding. A founder of size 1 takes no such root, which is what broke the attempt above (`tests/lab/simulator/test_founders_root.py`).

To run `apply` twice needs a second copy of the state, and an `apply` with no other effects, which programs do not promise. A large state's flip at rest needs [a hash in every step](large-states-wrong-gradients-count.md), and a second one to tell whose it is.
`tests/known/test_states.py::test_a_flip_inside_the_only_members_apply_is_repaired_from_its_standby` is expected to fail.

**Test.** `tests/lab/simulator/test_self_check.py::test_a_flip_inside_the_only_proven_members_apply_overwrites_no_newcomer`

On real processes, the founder's two cases of `tests/faults/test_flaws.py::test_a_bit_that_flips_in_a_runs_first_steps_is_repaired` are expected to fail. The one at step 2 often passes, since another member may be proven by then.
