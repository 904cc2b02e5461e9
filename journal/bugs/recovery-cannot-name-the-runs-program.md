# `recover` cannot say which of two programs is the run's, and the larger camp may be wrong

Subject: Group. Rank 2. Closed: [the guarantees](../../docs/guarantees.md#what-no-design-can-promise) state it.

**Found by** a run of fresh seeds, by a model: seed 772001896. It fails at 01f64e6 too.

**How it showed.** Four jurors' `apply` began to differ at step 7, and the only voter died before that step's audit. The longest-serving juror and one joiner held the right state. Four more joiners copied the wrong one.
`recover` refused, as the manual says, and listed eight workers against two. The simulated operator chose the eight with `--from`.

**Cause.** An audit settles two programs by the longest-serving juror, once that juror has a second voice. `recover` cannot tell whether the joiner is one: it may have replayed step 7, or copied it from that juror.

**Tried.** `recover` took the camp of the longest-serving juror instead of refusing. The seed passed, and so did the operator's stories. But in a staged story the longest-serving of nine jurors has a bit flipped, a joiner from another hidden lab copies it, and five voters die.
The survivors then look the same: that juror and a joiner that is no witness, against several jurors that agree. The attempt started the run from the flip, unasked, so it was undone. Advice in the message would be wrong in that story too.
Each survivor now reports its donor and the step of its copy (4a8e7b7b). Where two independent votes back one state, the question names it, and it tells those two stories apart: see the two tests of advice in `tests/lab/simulator/test_operator.py`. Without two such votes, only the operator can choose.

**Since then** the question lists the longest-serving juror's state first, and marks each holder that is only a copy. Nothing is changed until the operator chooses, and `pull` saves both states.

**Test.** `tests/lab/simulator/test_self_check.py::test_a_run_whose_juniors_differ_is_recovered_from_its_senior`
