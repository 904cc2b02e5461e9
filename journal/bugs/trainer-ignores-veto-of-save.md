# A callback could not call a checkpoint off, and the best one was rotated away

Subject: Connectors. Rank 1. Fixed.

**Found by.** An independent test of the clients and connectors, by a model. 028297a did not have it.

**How it showed.** A callback cleared `should_save` in `on_evaluate` unless its score had improved. Every checkpoint was written, and a limit of 1 left only the last.

**Cause.** So that only one worker writes, the request was taken from the loop before `on_log` and `on_evaluate` ran. They could only add to it.

**Fix.** Those hooks see the request, and what they leave counts. That holds for a checkpoint that a worker makes up too. One that they have called off is
not made up when its writer leaves.

**Cost.** None. A checkpoint that is made up at a step with no log and no evaluation meets neither hook, and [is written](made-up-checkpoint-cannot-be-called-off.md).

**Test.** `tests/torch/integrations/test_together.py::test_a_callback_sees_that_a_checkpoint_is_due_and_may_call_it_off` and
`test_a_checkpoint_that_was_called_off_is_not_made_up_when_its_writer_goes`
