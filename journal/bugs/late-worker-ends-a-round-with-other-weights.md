# Under plain DiLoCo, a worker that had missed a round's end had other weights between rounds

Subject: Training. Rank 2. Fixed.

**Found by** an independent test, by a model. Without a sampler, a worker took 5 s over a step of the last round. It left the loop at the same step as the others, with the group's model plus its own round once more. An evaluation between rounds saw the same.

**Cause.** The work that it kept for its next round stayed in the model.

**Fix.** That move is kept beside the model, and goes back into it with the next commit.

**Cost.** The next round's first gradient does not see the move.

**Test.** `tests/torch/schemes/test_kept_work.py::test_a_worker_that_has_missed_a_rounds_end_has_the_groups_weights_between_rounds`
