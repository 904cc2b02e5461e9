# An inner optimizer that hides the weights undid each sync in silence

Subject: Training. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** With the program's own FTRL, two workers never took up each other's work. The loss stayed at 0.1, against under 0.001.

**Cause.** Its state does not resemble the weights, and only a library's FTRL was refused, by its name.

**Fix.** Under a third party's optimizer, 256 values of each of the four largest parameters are read around each step and each sync's write. A sync is judged if
it moved them three times as far as the step before it did. It was undone if the next step left under a third of it. After three in a row, the last [with a trial](sound-sgd-is-refused.md), the optimizer is
refused by name. The program's own writes, such as a clamp, are not measured.

**Cost.** Eight small reads in each step of such an optimizer, and a wait for the device once for each watched parameter's sync. The refusal comes only in the
fourth round, and not at all while syncs are as small as steps.

**Test.** `tests/torch/schemes/test_hidden_state.py::test_an_optimizer_that_undoes_each_sync_is_refused_by_name`.
