# Two joiners came to a recovered run with its origin's state from before a flip

Subject: States. Rank 3. Open.

**Found by.** The simulator's seed 2100002463, at bfd4259c.

**How it showed.** The judge says "a wrong state won the audit of step 6, though w7 and w8 could have shown which state is right".

**Cause.** A bit flips in the only survivor while the run is stopped, and an operator recovers the run from it, since no other copy is alive. Two joiners then finish their pulls from it with the bytes from before the flip, and are outvoted by the root that the run began from. How they got those bytes has not been traced.

**Tried.** The donor's cached replies were cleared when the operator examined it. The seed still failed, so that was undone.

**Tests.** `tests/known/test_states.py::test_the_joiners_of_a_recovered_run_get_the_state_that_it_began_from`
