# Steps without a gradient got sound samples skipped

Subject: Training. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** With the core API, two workers called `commit(None)` for 700 steps while they waited for a third. 32 samples that nobody had asked for were
given up as bad.

**Cause.** `commit(None)` means both an idle step and a gradient that was not finite, and the sampler always took it for the second.

**Fix.** The worker knows whether the program has asked for this step's batch. If it has not, a mark on the note tells the group, and the batch goes back with
nothing against it. The mark is taken off before `apply`. A program that has asked says the same with `note=sampler.put_back()`. A batch that was asked for and
gets a bare `commit(None)` is given up as before.

**Not chosen.** Counting no failure while nothing succeeds would never end a run whose last batch is not finite.

**Cost.** Eight bytes in an idle worker's note. A program that reports a bad batch with `commit(None, note=sampler.put_back())` must add `faulty=True`, or it
gets that batch for ever.

**Test.** `tests/data/test_idle_steps.py`.
