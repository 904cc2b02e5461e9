# A stage that ended by `break` was joined by the next stage

Subject: Connectors. Rank 1. Fixed.

**Found by.** An independent test of the fixes, by a model.

**How it showed.** One worker trained its second stage inside the first one's run, and the other waited for it in the second.

**Cause.** Under Accelerate, only a run with no steps left was noted as ended.

**Fix.** Leaving `epochs` early notes it too.

**Cost.** An exception looks the same to a generator. A program that catches one and joins again waits until the run has gone
three steps further.

**Test.**
`tests/torch/integrations/test_resumes.py::test_a_stage_that_a_break_has_ended_is_noted`
