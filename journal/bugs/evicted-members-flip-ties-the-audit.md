# A flipped bit in an evicted member ended a healthy run with a tie

Subject: States. Rank 3. Fixed.

**Found by** a run of fresh seeds, by a model. At 01f64e6, seed 880002531 says "step 20 was declared a tie", though seven workers held the right state.

**How it showed.** A member gave its gradient and root, and was cut off and evicted. A bit of its state flipped, and it came back before that step had been decided.
The verdict was a tie, at which every worker stops with `NotReproducible`.

**Cause.** The audit heard that worker twice: by its gradient, with the right root, and as a worker with no rank, with the flipped one and its [first root](../first-root.md).
Spoiled states were kept by name, so both roots counted as spoiled, and so did every copy of the right one.

**Fix.** They are kept by what was said, and no longer by who said it. The same mistake let one flipped root that was heard twice pass for two workers' agreement. That count is now of names.
Dropping one of the two words was not chosen, since they may come from two processes of one name.

**Cost.** None.

**Tests.** `tests/lab/simulator/test_one_word.py::test_a_flip_in_a_member_that_was_evicted_after_it_gave_its_gradient_ends_no_run`, and the last two in `tests/group/test_selecting.py`.
