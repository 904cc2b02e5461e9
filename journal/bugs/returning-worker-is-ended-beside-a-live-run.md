# A worker that returned after ten minutes was told that the others had left, while they trained on

Subject: Training. Rank 3. Fixed.

**Found by** an independent test, by a model. No release had it.

**How it showed.** A worker was suspended for eleven minutes, in which all that it knew were replaced. About 36 s after waking it raised `WorkerClosed`, shortly before the run would have called it back.

**Cause.** [The look at the checkpoint](own-loop-ignores-the-others-last-save.md) came after 30 s, but after ten minutes a run calls its evicted only once a minute. And any periodic save passed for the last one.

**Fix.** The worker ends only if two looks, 90 s apart, find the same step.

**Cost.** One that really was left behind ends after 90 s and not 30. A live run that neither reaches it nor saves in that time still passes for ended.

**Tests.** `tests/worker/test_desertion.py::test_it_gives_a_live_run_the_time_for_its_rarest_call` and the one after it.
