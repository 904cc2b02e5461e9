# Under plain DiLoCo, a drain ended although a trainer had just returned with unsent work

Subject: Training. Rank 1. Fixed.

**Found by** an independent test, by a model, on real processes, in 5 of 14 aimed tries. Release 81ce9419 has it too.

**How it showed.** The run had no sampler. A trainer that had been dropped just before the handover got its rank with the update that ended the drain's last round. All its 62 steps were lost, and nothing said so.

**Cause.** A round counted as having heard everybody if nobody was absent from it. One that only arrives with it is not absent.

**Fix.** Such a round is followed by another. That costs the drain one round.

**What is left.** The test's program still lost the steps in 3 of 10 tries. In those the trainer had not come back at all, or only after the last step, which is [the open bug](absent-workers-steps-miss-a-handover.md).

**Test.** `tests/torch/test_drain.py::test_a_plain_round_has_not_heard_one_that_gets_its_rank_with_its_end`
