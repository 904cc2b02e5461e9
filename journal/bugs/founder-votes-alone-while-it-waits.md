# While a founding waited for latecomers, only the founder voted

Subject: Group. Rank 2. Fixed.

**Found by** an independent test, by a model. After a handover, four workers and three stable standbys waited for a fifth worker. The
founder's death stopped the run.

**Cause.** Seats came only with the first ranks, and stable standbys asked to enter only after that.

**Fix.** Founders and stable standbys are seated as soon as a knock has reached them. Standbys do not count toward the founding size
unless they are promoted. Once all founders have come, a death no longer undoes that.

**Cost.** A founding has a few more records. If most of those who have arrived die together, it now stops as any run does.

**Test.** `tests/lab/simulator/test_founding.py::test_the_founder_may_die_while_the_run_waits_for_latecomers`
