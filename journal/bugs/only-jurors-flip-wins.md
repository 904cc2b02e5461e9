# The only juror's flip inside `apply` beats newcomers and a lone standby

Subject: States. Rank 2. Closed: [the guarantees](../../docs/guarantees.md#what-no-design-can-promise) state it.

Found by a census of the simulator's excused runs, by a model. A bit flips in a group's only juror. The others'
`apply` has never matched, or the only other is a standby, or they are away. They are stopped with their right
states, and the run goes on with the bit.

A flip [at rest](only-jurors-flip-at-rest-wins.md) is mended for [every state](large-states-wrong-gradients-count.md). What is left is one inside `apply`, and a lone founder's before its first `commit`, which [looks like its program's change](flip-passes-for-the-programs-change.md).

For a flip inside `apply` no rule on roots can decide. In one run the juror's `apply` gives X by a flip, and the newcomer's gives Y. In
another the juror's gives X rightly, and the newcomer is misbuilt. Every root before and after is the same in both.
`tests/lab/simulator/test_limits.py` plays both runs, and finds the leader's evidence equal but for the roots' arbitrary values.
Stopping the run would let one misbuilt newcomer end it. The simulator excuses such runs, and counts them.

**Tried** for flips at rest, in staged stories with a whole state and with one in parts.

| change | what it mends | what it breaks |
| --- | --- | --- |
| The juror hashes again at the verdict. | A flip during `commit`, beside a standby | The newcomer is still stopped, and every audited step takes one more hash. |
| The same, and it pulls if its root has changed. | That flip beside a newcomer too | A lone worker took 1 step in the next minute, where it takes 40. Nobody can serve it. |
| The founder hashes as the run starts. | A flip before the first step, beside a newcomer that pulled in parts | A founder that sets its state up before its first `commit` is never looked at again, and a later flip then stopped its standby. Nor is it known yet whether a hash is cheap. |
| A change of several bits counts too. | A flip of two bits | The very same story is a program's change of two bits, which is then undone. |

None was kept.

**Since then** every worker checks itself ([logged roots](../logged-roots.md)), which mends a flip at rest of any size, during `commit` too. A flip inside `apply` cannot be decided. The juror goes on, and the newcomer writes its state to a rescue file.

**A founder that waits for others** now takes its root before any of them can copy it, whatever the state's size, and again before `found` returns. No program runs in between, so a change is damage.
An earlier copy repairs it, and with none everybody stops before the first update. That costs two hashes at a founding. A founder of size 1 takes no such root, which is what broke the attempt above (`tests/lab/simulator/test_founders_root.py`).

**Running `apply` twice** was built: while a worker is the only proven member, it copies its state, applies, puts the copy back and applies again, until two roots agree.
On a real worker that removed a bit that flipped in the third update. But the program's `apply` was called 13 times for 6 updates, and whatever it did outside the state was doubled. Programs log, count and save there, and `after_step` runs there.
That is a wrong answer in every run's first steps, against a rare one, so it was not kept.

**Streaming** now [repeats its outer step](streamings-outer-step-is-computed-once.md), which has no side effects. So this is left for a program's own `apply`, for `Replica` and plain `DiLoCo`, and for streaming's plain values.

**Test.** `tests/lab/simulator/test_self_check.py::test_a_flip_inside_the_only_proven_members_apply_overwrites_no_newcomer`

On real processes, the founder's two cases of `tests/faults/test_flaws.py::test_a_bit_that_flips_in_a_runs_first_steps_is_repaired` may fail, since its flip can land before its seal.
