# A joiner was refused during a checkpoint for which only some members stayed

Subject: Operators. Rank 3. Fixed.

**Found by** an independent test of the operator's tools, by a model, 3 times of 3.

**How it showed.** The operator could dial two of three members, which stayed at a step for a slow `pull`. A joiner failed after 15 s
with "too few members vouched".

**Cause.** The third member had applied the next step, and the joiner rolled to it. Its second witness could not get there before the
pull ended, and the wait for witnesses knew nothing of stays.

**Fix.** That wait counts from the last moment at which a member stayed for another pull, as the wait for blocks does.

**Cost.** The joiner waits as long as the group does. In the case that showed it, it joined after 79 s.

**Test.** `tests/transfer/test_stays.py::test_a_joiner_waits_for_a_witness_while_it_stays_for_another_pull_and_no_longer` drives the
wait alone, with a stand-in for the join.
