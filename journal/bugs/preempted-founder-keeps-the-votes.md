# A founder that was preempted before the holders had joined it kept their votes

Subject: Operators. Rank 3. Fixed.

**Found by** an independent test, by a model.

**How it showed.** After a handover, the elected trainer gets SIGTERM while it waits in `join` for the holders, and exits. Every later trainer ends with `NoRunFound`, until a person restores a holder's copy. No step is lost. After a change of `inner_steps`, `parts` or `bits`, the window is the holders' whole pull.

**Cause.** A start [returned its votes](failed-founder-spends-the-holders-votes.md) only until its run was created, and the wait for the holders comes after that. Each holder also closed its vote as soon as it heard of that run.

**Fix.** The founder's sidecar returns the votes if its own leave has ended the run with no member and no step. The log shows that, and such a run can never take one. So it also works if only the trainer is killed, as for lack of memory. A holder's sidecar takes the vote back during its pull. A holder closes its vote only once that run has admitted it, started, or been seen to take a step.

**Cost.** Such a founder's exit takes one more round trip, and up to 10 s if a holder is silent.

**What remains** is a founder that is [killed with its sidecar](killed-founder-keeps-the-holders-votes.md).

**Test.** `tests/cli/test_carried_runs.py::test_a_founder_that_goes_while_the_holder_pulls_returns_the_votes`
