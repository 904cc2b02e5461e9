# In a drain, a plain DiLoCo worker could offer the opposite of another's work

Subject: Training. Rank 1. Fixed.

**Found by** an independent test, by a model.

**How it showed.** A run had no sampler and no fault. Two trainers were in a long step when a drain began. The second woke just as the round with the first one's work was summed. Its next offer undid that whole round, and the handover reported success. The window lasted about 80 ms, with a model of 2,000 buffers.

**Cause.** A trainer whose new round ended before it had begun took the masters again only if the count of inner steps had changed. A drain's round can have no steps and still carry kept work. The model then stayed on the old masters, and its offer was measured from the new ones.

**Fix.** The trainer compares the numbers of the rounds. It reads them under the lock. The first version of this fix did not, and a trainer that looked while a round was ending dropped the work that it had kept.

**Cost.** One more copy of the masters, in that case only.

**Test.** `tests/torch/schemes/test_plain_drain.py::test_a_round_of_no_steps_that_ends_as_the_trainer_begins_it_reaches_the_model`
