# A slow writer forgot its best metric, and overwrote its best checkpoint

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test of the fixes, by a model.

**How it showed.** With saves of 4 s and no fault, one leader saved the metrics 0.9, 0.3 and then 0.5 as its best. 028297a kept 0.3.

**Cause.** [A worker that had missed steps loaded another's state](own-callbacks-state-is-each-workers.md). The writer is the one
that misses steps, and only its hooks had noted the best. That rule had caused three other bugs.

**Fix.** The rule is gone. A worker that has joined now loads only [a state that was the same as another's](../callbacks-states.md#the-earlier-design-a-step-that-was-missed-by-being-late).

**Options that lost.** A merge by entry cannot tell a count that both have raised from a note that one has made, and would add a rule
where each rule so far had brought a bug. To share nothing would start each joiner's callbacks afresh again.

**Cost.** A state that it keeps [lacks the steps that it has missed](callbacks-miss-steps-sat-out.md).

**Test.** `tests/torch/integrations/test_hooked.py::test_a_late_worker_takes_the_count_and_keeps_what_only_it_has_noted`
