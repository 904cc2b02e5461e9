# `recover` took a newcomer whose `apply` had never been compared

Subject: States. Rank 2. Fixed.

**Found by** a model's reading of the simulator's silent excuses, in seed 30006214.

**How it showed.** A standby or a joiner with another `apply` took a verified copy and applied an update. The members died before an audit had compared the result. `recover` then started a run from that state with no question, and `pull` saved it over the checkpoint.

**Cause.** A lone survivor was doubted only if some root contradicted it.

**Fix.** The survivor already reports the last step at which it matched the group, and whether its `apply` ever has. If it is past that step and never has, `recover` asks for `--from`, and `pull` saves it beside the checkpoint.

**Cost.** An unattended `recover` stops if the newest state is held only by workers that are between their first update and their first audit. A holder that has matched once is taken as before.

At first a worker that had begun a repair, or had put its old copy back, did not report those facts, and was taken unasked. The fact now stays with the copy. To doubt every such survivor, as was first proposed, would have stopped the unattended recovery of sound ones.

**What is left.** An `apply` that has matched before, and differs only in the last steps, looks like [a flip inside `apply`](only-jurors-flip-wins.md).

**Test.** `tests/lab/simulator/test_contradicted_copies.py::test_a_standby_whose_apply_has_run_and_never_matched_starts_no_run_unasked`, and the one after it.
