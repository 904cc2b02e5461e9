# Replacements ended a `Trainer` run early, on every worker

Subject: Connectors. Rank 1. Fixed.

**Found by.** An independent test of the connectors, by a model.

**How it showed.** With `eval_on_start` and a patience of 2, two replacements between two evaluations made `train()` return on
all four workers at step 126 of 260. 028297a trained to the end.

**Cause.** A joiner's opening evaluation changed its copy of the group's count, which it then told as a new one.

**Fix.** As its first epoch begins, a joiner goes back to the count that it was given, and takes back a stop that this count
caused. That covers a callback which evaluates in `on_train_begin` too. To skip the evaluation lost, since its log is wanted.

**Cost.** None.

**Test.**
`tests/torch/integrations/test_together.py::test_a_joiners_opening_evaluation_does_not_count_for_early_stopping`
