# A closed job skipped a spike's samples again at each restore

Subject: Connectors. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** With `Swarm(closed=True, skip_samples=400)`, 952 samples were never trained on after one preemption.

**Cause.** The argument went to every restore, and nobody is present at an automatic one to take it out.

**Fix.** Only a restore that the file `found` orders skips, and another says that it does not. The founder saves as soon as it has founded, since a later
restore would otherwise go back to before the skip. [A skip that nobody has saved yet](unsaved-skip-is-forgotten.md) can still be lost.

**Cost.** One save before the founder's first step, after a skip.

**Test.** `tests/torch/connectors/test_lengths.py::test_a_closed_job_that_restores_by_itself_neither_repeats_a_skip_nor_forgets_it`.
