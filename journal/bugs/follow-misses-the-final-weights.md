# `follow` never yielded a finished run's weights

Subject: Operators. Rank 1. Fixed.

**Found by.** An independent test, by a model.

**How it showed.** An evaluator's last state dict bore the run's final step, but its four parts lacked 20, 0, 144 and 60 samples. The loop then waited for ever.

**Cause.** `follow` waited for the trainers' step to change. That stands still through the last syncs, which send the workers' unsent work.

**Fix.** It yields again whenever an offer has counted or the state was pulled anew. A copy of the last step that anybody has trained is held back while a trainer has work left to send, and is dropped if the weights change at that step. To yield again alone lost: a loop that stops at the final step would still have evaluated the wrong weights.

**Cost.** An evaluator may get a step one sync later.

**Test.** `tests/outer/test_save_times.py::test_only_the_finished_weights_bear_a_runs_last_step`
