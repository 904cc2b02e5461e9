# `follow` raised a bare `WorkerClosed` at a handover

Subject: Operators. Rank 3. Fixed.

**Found by** an independent test, by a model.

**How it showed.** An evaluator asked for weights just as the holder closed.

**Cause.** The holder's thread had not yet stored its `HandedOver`.

**Fix.** A call on a closed holder waits for that thread.

**Test.** `tests/torch/test_handover.py::test_a_holder_that_is_just_closing_says_that_it_was_handed_over`
