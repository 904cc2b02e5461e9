# At some steps no Accelerate loop saw `group.leads`

Subject: Connectors. Rank 1. Fixed.

**Found by.** An independent test of the connectors, by a model.

**How it showed.** With one unreadable sample, 10 of 120 steps had no leader, and a `save_state` that was due was
skipped.

**Cause.** `commit` also sat out the steps for which the worker had no batch, so its loop never saw the step that it
led. A worker that sat out could be the leader too.

**Fix.** The next share is taken when the loop asks for it, and a worker that sits out says so in its note. Choosing
among those with a batch in the next step lost: nobody knows yet whether that batch can be read. The leader is in the
state, so a reload keeps it right.

**Cost.** A note of two bytes from a worker that sits out.

**Test.** `tests/torch/integrations/test_accelerate_alone.py::test_the_loop_sees_the_step_that_it_led_before_it_sits_one_out`
