# A closed job skipped a spike's samples again at each restore

Subject: Connectors. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** With `Swarm(closed=True, skip_samples=400)`, 952 samples were never trained on after one preemption.

**Cause.** The argument went to every restore, and nobody is present at an automatic one to take it out.

**Fix.** At first only a restore that the file `found` ordered skipped, and the founder saved as soon as it had founded. That lost
[a skip that nobody had saved yet](unsaved-skip-is-forgotten.md), so the checkpoint now says whether it has the skip.

**Cost.** One save before the founder's first step, after a skip.

**Test.** `tests/torch/connectors/test_lengths.py::test_a_closed_job_that_restores_by_itself_neither_repeats_a_skip_nor_forgets_it`.
