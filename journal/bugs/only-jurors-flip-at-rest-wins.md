# The only juror's bit flips between two steps, and stops every other worker

Subject: States. Rank 2. Fixed.

Found by a census of the simulator's excused runs, and once under load, both by a model. A bit flipped in a founder
before step 2, or in a lone worker with one standby. The others were stopped with their right states. Under load the
founder then died, so its flipped bit had ended the run. A staged story repeats that.

**Cause.** One root against another cannot show which is right. The juror's own two roots can, but it hashed only after its gradient.

**Fix.** A sole juror whose state is cheap to hash also hashes just after `apply`. If its root has changed by `commit`, the
step waits for the workers with no rank. If one holds the earlier root, the juror votes with that and is repaired, as
[any state with two roots](../first-root.md) is.

| option | what is wrong with it |
| --- | --- |
| Stop whenever the two roots differ | A lone worker may change its state outside `apply`, which works today. So the earlier root counts only if another holds it, and never once the run has gone on from such a change. |
| Take any change for a flip | This was the first fix. An independent test lowered a rate outside `apply` beside a standby, and it was undone with only warnings. The juror now also keeps the exclusive or of its words, and only a change of one bit in a tensor counts. A program's own first change of just one bit cannot be told from that. |
| Take one bit of any tensor for a flip | Halving a rate, setting a flag and counting from 0 to 1 each change one bit, and were undone, which 028297a did not do. A fault hits a tensor by its size, so one under both 1 KiB and a hundredth of the state is now left to the program. One bit of a larger tensor is still undone. Removing the rule would be worse: a sound program would train on with a flipped bit, and lose its standby. |
| Judge each small tensor by its own size | In a state of 300 tensors of 512 bytes all were left to the program, and a flip won 3 times of 3 in an independent test of that change. A small tensor is now left to it only if, with all that are no larger, it is under a hundredth of the state. |
| Ignore a dead juror's root | The others may be misbuilt, and the run would go on with a state that is known to differ. |
| Hash a large state twice too | A join to a lone worker would cost it two more hashes of everything in each audited step. |

**Cost.** One more hash and one more read in each step of a group with one juror, if a hash takes under 2% of it. [What is left](only-jurors-flip-wins.md).

**Replaced** by [logged roots](../logged-roots.md). Every worker now seals its state, and the search for one bit is gone. It still undid a program's change
of one bit. Now a sole trainer that changes its state beside one idle copy stops by name, whatever the change, and both states are kept.

Tests: `test_the_only_proven_members_flip_at_rest_does_not_beat_a_newcomers_right_state` and `test_a_lone_workers_first_change_outside_apply_is_not_undone_by_a_standby`, in `tests/lab/simulator/test_one_word.py`.
