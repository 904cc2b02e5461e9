# `recover` asks a question that its operator lacks the facts to answer

Subject: States. Rank 4. Fixed.

**Found by** a run of fresh seeds, by a model: seeds 5100120 and 1100064032.

**How it showed.** Two juniors had an `apply` that began to differ, and most voters died. The survivors were the longest-serving juror with a newcomer that had the same state, and the two juniors with their copies.
`recover` refused and asked for `--from`, and it marked the newcomer as only a copy. The simulated operator took the state that two had trained to, which was the wrong one.

**Cause.** The same list appears if the senior has flipped a bit and the newcomer has copied it, and then the other answer is right. The newcomer knows which it is, because it knows who vouched for its copy.
An audit uses that lineage, but a survivor told `recover` only whether its `apply` had matched. This was first taken for a fault of the simulator, and listing the senior's state first did not help.

**Fix.** A survivor reports its lineage, and `recover` weighs the same claims as an audit. It still overwrites nobody unasked where several agree on another state, but its question names the state that an audit would choose.
The simulated operator follows that advice. The judge is unchanged.

**What failed.** The lineage at first included the worker's check of itself. But a survivor's root is hashed later than that check. In seed 1200027295 a juror flipped in between, its right copy seemed to differ from its seal, and the run began from the flipped state unasked.

**Test.** `tests/lab/simulator/test_operator.py::test_an_operator_is_advised_to_take_the_senior_if_two_proven_members_vouched_for_its_copy`, and the two tests after it.
