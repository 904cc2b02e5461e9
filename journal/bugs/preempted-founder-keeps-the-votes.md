# A founder that is preempted before the holders have joined it keeps their votes

Subject: Operators. Rank 3. Open.

**Found by** an independent test, by a model.

**How it shows.** After a handover, the elected trainer gets SIGTERM while it waits in `join` for the holders, and exits. Every later trainer ends with `NoRunFound`, until a person restores a holder's copy. No step is lost. After a change of `inner_steps`, `parts` or `bits`, the window is the holders' whole pull.

**Cause.** A start [returns its votes](failed-founder-spends-the-holders-votes.md) only until its run is created, and the wait for the holders comes after that.

**Why it is open.** To return them later, the founder must know that no holder has inherited its run, or there could be two runs. Its sidecar does not tell it that. No fix has been tried.

**Test.** `tests/known/test_preempted_founder.py::test_a_founder_that_leaves_before_it_has_admitted_anybody_returns_the_votes`
