# A founder that nobody could dial could vote for a run's first two seconds

Subject: Group. Rank 3. Fixed.

**Found by** a reading of the fix for hidden newcomers, by a model. If the proposer died just then, and the
other voters could not reach each other, the run needed `swarmfill recover`.

**Cause.** The founding record seated the founders before any had been tried.

**Fix.** The founder knocks at each as soon as it is admitted. With three or more, the run begins when each has answered, is found
hidden, or has been a member for 2.5 s.

**What lost.** Leaving the vote with the founder during the trials survives less. Ordering founders by age gives up the spread over regions.

**Cost.** Once in a run: 0.2 s and a handshake if the last founder can be dialled, and up to 2.5 s if not. Each 32 founders add
up to 0.3 s.

**Test.** `tests/lab/simulator/test_founding.py::test_the_founder_may_die_before_two_other_founders_are_found_undialable`
