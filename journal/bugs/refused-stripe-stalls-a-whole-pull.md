# A whole pull stalled after a donor had refused its stripe

Subject: States. Rank 3. Fixed.

**Found by.** One run of the tests under the sanitizers.

**How it showed.** A pull from donors with tight budgets stood still for 50 s. It was then refused with "no block has come for 30 s, though the members answer".

**Cause.** A new try orders its stripes at once, and counts on the slots of the last try. A donor refuses its stripe if it is still copying into those slots or sending from them. A moment later it announces that they are free. The planner does not ask that donor again in the same try, and the other donors were full. The check that gives up a try for lack of room still counted the refuser's, so it never fired.

**Fix.** The check has moved to the planner, which knows who has refused, and leaves their room out. The pull tries again after 0.2 s without a block.

**Wrong guess.** The recent changes to the native streams were suspected first. But in each of five stalls that were recorded, no donor owed a block, and one had refused its stripe.

**Tests.** `test_a_donor_that_refuses_its_stripe_and_then_has_room_costs_a_retry` in `tests/transfer/test_stripes.py`.
